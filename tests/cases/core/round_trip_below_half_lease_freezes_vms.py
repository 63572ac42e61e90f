#!/usr/bin/env python3
"""Guests must keep serving at a round trip of 50 s, below half of the default lease.

Steps and expected result: those of long_round_trip_freezes_vms.py with --beyond-limit.
With --control the round trip is 25 s.
"""

import runpy
import sys
from pathlib import Path

if "--control" not in sys.argv:
    sys.argv.append("--beyond-limit")
runpy.run_path(str(Path(__file__).with_name("long_round_trip_freezes_vms.py")))
