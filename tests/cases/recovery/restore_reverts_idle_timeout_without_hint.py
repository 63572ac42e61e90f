#!/usr/bin/env python3
"""A restore must keep an idle timeout that was set in a store outage which outlasted the replicas.

Steps and expected result: those of restore_reverts_uncaptured_idle_timeout.py with --no-hint.
With --control the store stays up.
"""

import runpy
import sys
from pathlib import Path

if "--control" in sys.argv:
    sys.argv.remove("--control")
else:
    sys.argv.append("--no-hint")
runpy.run_path(str(Path(__file__).with_name("restore_reverts_uncaptured_idle_timeout.py")))
