#!/usr/bin/env python3
"""Retries of a rollback must reach a `disk_full` host if all four healthy hosts have corrupt reads.

Steps: those of four_faulty_hosts_block_rollback, with --low-space and --four-hosts.
Expected: one of the attempts succeeds. --control leaves the disk empty.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--low-space", "--four-hosts"]
runpy.run_path(str(Path(__file__).with_name("four_faulty_hosts_block_rollback.py")), run_name="__main__")
