#!/usr/bin/env python3
"""A half-closed tunnel must stay open while its receiver is still reading the data.

Steps: send 3 MB through a tunnel, and call `shutdown(SHUT_WR)`. The guest's server reads 32 KiB every 0.8 s, which
takes about 75 s, and replies at the end of its input.
Expected: the client receives the reply, as on a direct connection.

With --control the server reads every 0.2 s.
"""

import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_equal, run_case
from harness.tunnel_support import create_server_sandbox, open_tunnel, read_to_end

TOTAL_BYTES = 3_000_000
READ_INTERVAL = 0.2 if "--control" in sys.argv else 0.8


def check_reply():
    cluster = QemuCluster(1)
    connection = open_tunnel(cluster, create_server_sandbox(), f"/count/{READ_INTERVAL}")
    connection.sendall(bytes(TOTAL_BYTES))
    connection.shutdown(socket.SHUT_WR)
    start_time = time.monotonic()
    reply, error = read_to_end(connection)
    check_equal(reply.decode(), f"{TOTAL_BYTES} bytes, then EOF", "the reply")
    return f"reply={reply!r}, then {error or 'EOF'} after {time.monotonic() - start_time:.0f} s"


run_case(check_reply)
