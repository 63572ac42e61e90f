#!/usr/bin/env python3
"""A lost log must not forget the VM of a silent host that has completed no PUT since that VM's start.

Steps and expected result: those of lost_log_forgets_silent_vm.py with --no-puts.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--no-puts")
runpy.run_path(str(Path(__file__).with_name("lost_log_forgets_silent_vm.py")))
