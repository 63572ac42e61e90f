#!/usr/bin/env python3
"""A restore with a former bucket without a move record must not return a state older than the saved one.

Steps: those of check_former_bucket_restore.
The former store, host-2 and host-3 are off during the move, and host-1 is off during the first restore.
Expected: no read lacks the saved write (P1), and the restore with the right bucket ends.
With --control host-1 keeps running.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import run_case
from harness.former_bucket_support import check_former_bucket_restore

run_case(lambda: check_former_bucket_restore("stopped_store"), 260)
