#!/usr/bin/env python3
"""A VM that the acceptance of an older VM gave up must not return, even if no hint or manifest followed.

Steps and expected result: those of second_restore_prefers_abandoned_vm.py with --no-puts and --unsaved.
With --control the replicas can write to the store.
"""

import runpy
import sys
from pathlib import Path

sys.argv[1:] = ["--unsaved"] if "--control" in sys.argv else ["--unsaved", "--no-puts"]
runpy.run_path(str(Path(__file__).with_name("second_restore_prefers_abandoned_vm.py")))
