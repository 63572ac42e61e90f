#!/usr/bin/env python3
"""An eager guest on Btrfs must survive a failed writeback also on Linux before 6.5.

Steps and expected result: those of eager_guest_writes_during_device_fault.py with --btrfs --no-cachestat.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--btrfs", "--no-cachestat"]
runpy.run_path(str(Path(__file__).with_name("eager_guest_writes_during_device_fault.py")))
