#!/usr/bin/env python3
"""A rollback must not destroy the former VM while the verification of the saved snapshot is pending.

Steps and expected result: those of data/corrupt_verdict_does_not_stop_rollback.py with --latency.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--latency")
runpy.run_path(str(Path(__file__).with_name("corrupt_verdict_does_not_stop_rollback.py")))
