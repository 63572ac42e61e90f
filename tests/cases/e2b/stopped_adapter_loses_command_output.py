#!/usr/bin/env python3
"""Output that was in transit to an adapter whose machine has vanished must be repeated by `commands.connect`.

Steps: run two adapters. Start a command through the second, and receive its first line. Stop that adapter with SIGSTOP,
which leaves its connections open, and let the command print its second line. Connect to the command through the first
adapter, and let it print its third line and exit.
Expected: the two streams together deliver all three lines, or the second says that output was discarded.
With --control the adapter gets SIGKILL, which closes its connections.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, run_case, send_request, wait_until
from harness.cluster import Node
from harness.output_support import SteppedCommand


def check_stopped_adapter():
    cluster = QemuCluster(1)
    adapter = Node(cluster.directory, "second-adapter")
    adapter.arguments = list(cluster.adapter.arguments)
    adapter.set_flag("--listen", f"127.0.0.1:{adapter.port}")
    adapter.start_process()
    assert wait_until(lambda: send_request(adapter.port, "GET", "/healthz").status == 200, 20), "no adapter after 20 s"
    command = SteppedCommand(Sandbox.create(), adapter.url)
    adapter.process.send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
    command.print_second_line()
    return command.check_output_after_connect()


run_case(check_stopped_adapter)
