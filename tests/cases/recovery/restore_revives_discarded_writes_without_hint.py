#!/usr/bin/env python3
"""A backup from before a rollback must not bring back the discarded writes if the rollback's hint was never stored.

Steps and expected result: those of core/restart_revives_discarded_writes.py with --no-puts.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--no-puts")
runpy.run_path(str(Path(__file__).parents[1] / "core/restart_revives_discarded_writes.py"))
