#!/usr/bin/env python3
"""Concurrent downloads must not use so much guest memory that the kernel kills a command.

Steps: in a guest of 512 MiB, a command allocates all available memory except 100 MiB. 100 threads each read a file of
2 MiB with `files.read`.
Expected: every read succeeds, and the command still runs.

`--control` reads the file 100 times from 4 threads.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import run_case
from harness.transfer_support import check_transfers

run_case(lambda: check_transfers(2, is_upload=False), 300)
