#!/usr/bin/env python3
"""The scrub of pins whose packs were collected must not report invalid reads.

Steps and expected result: those of read_back_reads_collected_packs.py with --pins.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--pins")
runpy.run_path(str(Path(__file__).with_name("read_back_reads_collected_packs.py")))
