#!/usr/bin/env python3
"""Two restores of one backup without the archived log must not issue the same counters.

Steps and expected result: those of repeated_restore_reissues_counters.py with --import.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--import")
runpy.run_path(str(Path(__file__).with_name("repeated_restore_reissues_counters.py")))
