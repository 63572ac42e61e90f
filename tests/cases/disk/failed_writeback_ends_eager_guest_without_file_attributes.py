#!/usr/bin/env python3
"""An eager guest must survive a failed writeback also on a file system without file attributes.

Steps and expected result: those of eager_guest_writes_during_device_fault.py with --overlay --no-attributes.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--overlay", "--no-attributes"]
runpy.run_path(str(Path(__file__).with_name("eager_guest_writes_during_device_fault.py")))
