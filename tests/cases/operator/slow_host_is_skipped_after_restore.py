#!/usr/bin/env python3
"""A restore with the former bucket must not return a state older than the saved one.

Steps: those of check_former_bucket_restore.
Only host-1 knows of the move. It holds a lease, but the requests of the replicas reach it after 2.5 s.
Expected: no read lacks the saved write (P1), and the restore with the right bucket ends.
With --control the requests have no delay.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import run_case
from harness.former_bucket_support import check_former_bucket_restore

run_case(lambda: check_former_bucket_restore("slow_host"), 260)
