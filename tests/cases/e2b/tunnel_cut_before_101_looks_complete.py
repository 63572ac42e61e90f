#!/usr/bin/env python3
"""A server whose tunnel is cut before its 101 must get a reset, not EOF (api.md: Guest requests).

Steps: a guest server takes 4 s to accept an upgrade, and then reads until EOF. After 2 s the adapter is killed; in a
second round the sandbox is paused instead. The client has not ended its direction.
Expected: the server gets an error, so it does not take the empty input for complete.
With --control the server accepts at once, so the same faults cut an established tunnel.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case, send_request, start_task, wait_until
from harness.tunnel_support import SERVER_PORT, open_tunnel

SERVER_SOURCE = f"""
import socket, time
from pathlib import Path

listener = socket.create_server(("127.0.0.1", {SERVER_PORT}))
Path("ready").touch()
for connection, _ in iter(listener.accept, None):
    name = connection.recv(32768).split()[1].decode()[1:]
    time.sleep({0 if "--control" in sys.argv else 4})
    try:
        connection.sendall(b"HTTP/1.1 101 Switching Protocols\\r\\nConnection: Upgrade\\r\\nUpgrade: tcp\\r\\n\\r\\n")
        result = f"{{len(connection.makefile('rb').read())}} bytes, then EOF"
    except OSError as error:
        result = repr(error)
    Path("partial").write_text(result)
    Path("partial").rename(name)
"""


def check_cut_tunnels():
    cluster, sandbox = QemuCluster(1, host_flags="--eviction-grace-period 300ms"), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py > log 2>&1 & until test -e ready; do sleep 0.2; done")

    def restart_adapter():
        cluster.adapter.stop_process()
        cluster.adapter.start_process()
        assert wait_until(lambda: send_request(cluster.adapter.port, "GET", "/").status, 20), "no adapter after 20 s"

    for name, inject_fault in {"crash": restart_adapter, "pause": sandbox.pause}.items():
        client = start_task(open_tunnel, cluster, sandbox, f"/{name}")
        time.sleep(2)
        inject_fault()
        assert wait_until(lambda: capture_result(sandbox.files.exists, name) is True, 40, 0.5), f"{name}: no result"
        result = sandbox.files.read(name)
        check_that("EOF" not in result, f"{name}: the server's input", f"{result}; the client: {client.result()!r:.60}")


run_case(check_cut_tunnels)
