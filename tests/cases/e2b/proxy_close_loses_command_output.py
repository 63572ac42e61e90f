#!/usr/bin/env python3
"""Output that a proxy in front of the adapter holds when it closes a stream must be repeated by `commands.connect`.

Steps: start a command through a TCP proxy, and receive its first line. Make the proxy hold responses while the command
prints its second line. Close the proxy's connections, as a restart of a load balancer does. Connect to the command
directly, and let it print its third line and exit.
Expected: the two streams together deliver all three lines, or the second says that output was discarded.
With --control the proxy holds nothing.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import Proxy, QemuCluster, run_case
from harness.leads_support import IS_CONTROL, track_connections
from harness.output_support import SteppedCommand


def check_proxy_close():
    cluster = QemuCluster(1)
    sandbox, proxy = Sandbox.create(), Proxy(cluster.adapter.port)
    close_connections = track_connections(proxy)
    command = SteppedCommand(sandbox, proxy.url)
    proxy.is_reply_blocked = not IS_CONTROL
    command.print_second_line()
    close_connections()
    proxy.is_reply_blocked = False
    print(f"the first stream ended with {command.reader.result(20)!r:.200}")
    time.sleep(2)
    return command.check_output_after_connect()


run_case(check_proxy_close)
