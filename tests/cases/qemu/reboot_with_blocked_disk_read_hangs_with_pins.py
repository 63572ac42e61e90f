#!/usr/bin/env python3
"""With the default settings, a guest that reboots during a blocked disk read must boot again.

Steps and expected result: those of reboot_with_blocked_disk_read_hangs.py with --pins.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--pins")
runpy.run_path(str(Path(__file__).with_name("reboot_with_blocked_disk_read_hangs.py")))
