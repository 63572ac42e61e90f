#!/usr/bin/env python3
"""An eager guest on a volatile overlayfs must keep what it writes while its host's device fails every write.

Steps and expected result: those of eager_guest_writes_during_device_fault.py with --overlay --volatile.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["--overlay", "--volatile"]
runpy.run_path(str(Path(__file__).with_name("eager_guest_writes_during_device_fault.py")))
