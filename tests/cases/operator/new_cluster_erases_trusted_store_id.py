#!/usr/bin/env python3
"""A restore with the former bucket must not return a state older than the saved one.

Steps: those of check_former_bucket_restore.
All hosts know of the move. The empty replicas first start without --restore, and the hosts register with them.
Expected: no read lacks the saved write (P1), and the restore with the right bucket ends.
With --control that start is omitted.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import run_case
from harness.former_bucket_support import check_former_bucket_restore

run_case(lambda: check_former_bucket_restore("new_cluster"), 260)
