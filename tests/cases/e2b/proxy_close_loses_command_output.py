#!/usr/bin/env python3
"""Output that a proxy in front of the adapter holds when it closes a stream must be repeated by `commands.connect`.

Steps: start a command through a TCP proxy, and receive its first line. Make the proxy hold responses while the command
prints its second line. Close the proxy's connections, as a restart of a load balancer does. Connect to the command
directly, and let it print its third line and exit.
Expected: the two streams together deliver all three lines, or the second says that output was discarded.
With --control the proxy holds nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import run_case
from harness.output_support import check_proxy_close

run_case(lambda: check_proxy_close(has_input=False))
