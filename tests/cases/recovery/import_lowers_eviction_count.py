#!/usr/bin/env python3
"""A restore without the archived log must not lower Sandplane-Eviction-Count.

Steps and expected result: those of restore_lowers_eviction_count.py with --import.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--import")
runpy.run_path(str(Path(__file__).with_name("restore_lowers_eviction_count.py")))
