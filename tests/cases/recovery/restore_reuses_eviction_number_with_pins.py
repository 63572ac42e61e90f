#!/usr/bin/env python3
"""With the default settings, an old snapshot must not count as a later eviction's final one after a restore.

Steps and expected result: those of restore_reuses_eviction_number.py with --pins.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--pins")
runpy.run_path(str(Path(__file__).with_name("restore_reuses_eviction_number.py")))
