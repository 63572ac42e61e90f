#!/usr/bin/env python3
"""A partition of 117 s, shorter than the lease less one heartbeat interval, must freeze no VM.

Steps and expected result: those of partition_below_lease_freezes_vms.py with --beyond-limit.
With --control the partition lasts 115 s.
"""

import runpy
import sys
from pathlib import Path

if "--control" not in sys.argv:
    sys.argv.append("--beyond-limit")
runpy.run_path(str(Path(__file__).with_name("partition_below_lease_freezes_vms.py")))
