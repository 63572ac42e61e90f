#!/usr/bin/env python3
"""A guest must not reach the public address of another host of its cluster.

Steps: in a private network namespace, route 203.0.113.0/24 to loopback and start a server. Let a guest connect to
two of those addresses, register host-2 with one of them, and connect again from the same guest.
Expected: only that address becomes unreachable.
With --control host-2 keeps its address.
"""

import socket
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, enter_network_namespace, get_stdout, run_case, wait_until
from harness.qemu import CLOSED_NETWORK_VARIABLES

HOST_ADDRESS, OTHER_ADDRESS = "203.0.113.2", "203.0.113.3"
IS_CONTROL = "--control" in sys.argv


def check_addresses() -> None:
    enter_network_namespace()
    subprocess.run(["ip", "route", "add", "local", "203.0.113.0/24", "dev", "lo"], check=True)
    server = socket.create_server(("0.0.0.0", 0), backlog=1024)
    # The namespace has no route to another machine.
    CLOSED_NETWORK_VARIABLES["SANDPLANE_GUEST_DENY"] = "198.51.100.0/24"
    cluster = QemuCluster(2)
    sandbox = Sandbox.create()

    def is_reachable(address: str) -> bool:
        return get_stdout(sandbox, f"(: </dev/tcp/{address}/{server.getsockname()[1]}) && echo open; true") == "open\n"

    check_equal([is_reachable(HOST_ADDRESS), is_reachable(OTHER_ADDRESS)], [True, True], "both are reachable at first")
    if not IS_CONTROL:
        host = cluster.hosts[cluster.get_other_host(cluster.get_sandbox_host(sandbox).name)]
        host.stop_process()
        host.set_flag("--advertise-url", f"http://{HOST_ADDRESS}:{host.port}")
        host.arguments += ["--allow-plaintext"]
        host.start_process()
        wait_until(lambda: not is_reachable(HOST_ADDRESS), 90)
    check_equal([is_reachable(HOST_ADDRESS), is_reachable(OTHER_ADDRESS)], [IS_CONTROL, True], "the host is refused")


run_case(check_addresses, timeout=400)
