#!/usr/bin/env python3
"""A tunnel whose guest server resets its connection must not look as if the server had ended its data.

Steps: a guest server sends 100 bytes through a tunnel, and resets its connection.
Expected: the client gets an error, as on a direct connection.

With --control the server closes normally, and the client must get EOF.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_equal, run_case
from harness.tunnel_support import create_server_sandbox, open_tunnel, read_to_end

IS_CONTROL = "--control" in sys.argv


def check_server_reset():
    cluster = QemuCluster(1)
    data, error = read_to_end(open_tunnel(cluster, create_server_sandbox(), "/send/1" if IS_CONTROL else "/reset/100"))
    check_equal(error is None, IS_CONTROL, "whether the client gets EOF")
    return f"{len(data)} bytes, then {error or 'EOF'}"


run_case(check_server_reset)
