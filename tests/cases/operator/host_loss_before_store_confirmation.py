#!/usr/bin/env python3
"""A surviving VM's stored snapshot must be used if its host is lost before the restored store is confirmed.

Steps and expected result: those of operator/expired_host_blocks_save_after_restore.py with --early.
"""

import runpy
import sys
from pathlib import Path

if "--control" not in sys.argv:
    sys.argv.append("--early")
runpy.run_path(str(Path(__file__).with_name("expired_host_blocks_save_after_restore.py")))
