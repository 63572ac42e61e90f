#!/usr/bin/env python3
"""A tunnel that is cut must not look as if its sender had ended its data.

Steps: a guest server sends 10,000 bytes over 10 s, while a second tunnel has sent part of an upload. Pause the sandbox
after 2 s, and resume it.
Expected: neither receiver gets an orderly EOF after a part of the data.

--control does not pause, and completes the upload.
"""

import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_that, run_case, start_task, wait_until
from harness.tunnel_support import create_server_sandbox, open_tunnel, read_to_end

TOTAL_BYTES = 10_000


def check_cut_tunnels():
    cluster = QemuCluster(1, host_flags="--eviction-grace-period 100ms")
    sandbox = create_server_sandbox()
    download = start_task(read_to_end, open_tunnel(cluster, sandbox, f"/send/{TOTAL_BYTES // 100}"))
    upload = open_tunnel(cluster, sandbox, "/count/0")
    upload.sendall(bytes(TOTAL_BYTES // 2))
    time.sleep(2)
    if "--control" in sys.argv:
        upload.sendall(bytes(TOTAL_BYTES // 2))
        upload.shutdown(socket.SHUT_WR)
    else:
        sandbox.pause(request_timeout=120)
    data, error = download.result(60)
    client_result = f"{len(data)} bytes, then {error or 'EOF'}"
    server_result = wait_until(lambda: sandbox.files.exists("result") and sandbox.files.read("result"), 30, 0.5)
    assert server_result, "no result after 30 s"
    for name, result in (("client", client_result), ("server", server_result)):
        is_detectable = result.startswith(f"{TOTAL_BYTES} ") or not result.endswith("EOF")
        check_that(is_detectable, f"the {name} gets all data or an error", result)
    return f"client: {client_result}; server: {server_result}"


run_case(check_cut_tunnels)
