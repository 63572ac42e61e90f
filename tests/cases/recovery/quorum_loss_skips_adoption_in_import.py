#!/usr/bin/env python3
"""A network outage during an import's adoption phase must not admit clients before the hosts have reported their VMs.

Steps and expected result: those of quorum_loss_skips_adoption.py with --import.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--import")
runpy.run_path(str(Path(__file__).with_name("quorum_loss_skips_adoption.py")))
