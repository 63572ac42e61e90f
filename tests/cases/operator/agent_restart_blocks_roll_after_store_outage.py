#!/usr/bin/env python3
"""A roll whose drain request had an unknown outcome must continue although the host's agent has restarted.

Steps and expected result: those of agent_restart_blocks_roll.py with --whole-store.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--whole-store")
runpy.run_path(str(Path(__file__).with_name("agent_restart_blocks_roll.py")))
