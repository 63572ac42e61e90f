#!/usr/bin/env python3
"""The retry of a rollback must not move from a `disk_full` host to the host whose corrupt read failed it.

Steps: those of four_faulty_hosts_block_rollback, with --low-space and --slow-reads.
Expected: one of the attempts succeeds. --control leaves the disk empty.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--low-space", "--slow-reads"]
runpy.run_path(str(Path(__file__).with_name("four_faulty_hosts_block_rollback.py")), run_name="__main__")
