#!/usr/bin/env python3
"""A VM that a rollback gave up must not replace the surviving VM that it kept, before that VM's next capture.

Steps and expected result: those of recovery/second_restore_prefers_abandoned_vm.py with --no-puts and
--no-checkpoint.
--control lets the replicas store their hint.
"""

import runpy
import sys
from pathlib import Path

sys.argv[1:] = ["--no-checkpoint"] if "--control" in sys.argv else ["--no-checkpoint", "--no-puts"]
runpy.run_path(str(Path(__file__).with_name("second_restore_prefers_abandoned_vm.py")))
