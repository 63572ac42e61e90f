#!/usr/bin/env python3
"""A drain with the default settings must end although the session's client keeps taking checkpoints.

Steps and expected result: those of checkpoints_restart_read_back.py with --pins.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--pins")
runpy.run_path(str(Path(__file__).with_name("checkpoints_restart_read_back.py")))
