#!/usr/bin/env python3
"""A VM that a client gave up after one restore must not replace saved work if that rollback's hint was never stored.

Steps and expected result: those of recovery/second_restore_prefers_abandoned_vm.py with --no-puts.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--no-puts")
runpy.run_path(str(Path(__file__).with_name("second_restore_prefers_abandoned_vm.py")))
