#!/usr/bin/env python3
"""A round trip of 9.5 s between replicas that use TLS must not stop the cluster for a whole lease.

Steps and expected result: those of slow_tls_replicas_freeze_vms.py with --beyond-limit.
With --control the round trip is 3 s.
"""

import runpy
import sys
from pathlib import Path

if "--control" not in sys.argv:
    sys.argv.append("--beyond-limit")
runpy.run_path(str(Path(__file__).with_name("slow_tls_replicas_freeze_vms.py")))
