#!/usr/bin/env python3
"""With the default settings, slow downloads must not delay the record of a stored snapshot.

Steps and expected result: those of read_back_delays_save.py with --pins.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--pins")
runpy.run_path(str(Path(__file__).with_name("read_back_delays_save.py")))
