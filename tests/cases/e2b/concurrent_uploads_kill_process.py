#!/usr/bin/env python3
"""Concurrent uploads must not use so much guest memory that the kernel kills a command.

Steps: in a guest of 512 MiB, a command allocates all available memory except 100 MiB. 100 threads each write a file of
2 MiB with `files.write`.
Expected: every write succeeds, and the command still runs.

`--control` writes the 100 files from 4 threads.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import run_case
from harness.transfer_support import check_transfers

run_case(lambda: check_transfers(2, is_upload=True), 300)
