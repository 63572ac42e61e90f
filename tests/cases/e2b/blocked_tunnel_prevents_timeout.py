#!/usr/bin/env python3
"""A tunnel whose client has reset its connection must not keep the sandbox running.

Steps: a guest server accepts an upgrade and does not read. The client sends until it is blocked for 3 s, and resets
its connection. Set the sandbox's timeout to 3 s.
Expected: the sandbox is paused within 40 s, or within SECONDS of --wait=SECONDS.

With --control the client sends only 64 KiB.
"""

import contextlib
import socket
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_that, run_case, wait_until
from harness.tunnel_sink import create_sink_sandbox
from harness.tunnel_support import open_tunnel

CHUNK_COUNT = 1 if "--control" in sys.argv else 2000
WAIT_SECONDS = next((int(it.removeprefix("--wait=")) for it in sys.argv if it.startswith("--wait=")), 40)


def check_timeout():
    cluster = QemuCluster(1)
    sandbox = create_sink_sandbox()
    tunnel, byte_count = open_tunnel(cluster, sandbox, "/hold"), 0
    tunnel.settimeout(3)
    with contextlib.suppress(TimeoutError):
        for _ in range(CHUNK_COUNT):
            byte_count += tunnel.send(bytes(65536))
    tunnel.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    tunnel.close()
    sandbox.set_timeout(3)
    start_time = time.monotonic()
    wait_until(lambda: cluster.get_session(sandbox.sandbox_id)["state"] != "active", WAIT_SECONDS, 1)
    state = cluster.get_session(sandbox.sandbox_id)["state"]
    check_that(state != "active", "the timeout pauses the sandbox", state)
    return f"{state} {time.monotonic() - start_time:.0f} s after a reset that followed {byte_count} bytes"


run_case(check_timeout)
