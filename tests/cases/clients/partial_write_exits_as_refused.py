#!/usr/bin/env python3
"""`session write` must exit with 3 if it fails after its first part (configuration.md: exit codes).

Steps: its stdin is a loopback connection that delivers 65 MiB, and is reset once the first part is in the guest.
Expected: exit code 3. With --control the connection is closed in order, and the exit code is 0.
"""

import socket
import struct
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, wait_until
from harness.checks_support import IS_CONTROL
from harness.runner import BINARY


def check_exit_codes():
    cluster, listener = Cluster(1), socket.create_server(("127.0.0.1", 0))
    flags = ["--coordinators", cluster.coordinators[0].url, "--api-token-file", cluster.get_token_path("operator")]
    for session_id in ("s1", "s2", "s3"):
        cluster.create_session(session_id)
        with socket.create_connection(listener.getsockname()) as reader, listener.accept()[0] as writer:
            process = subprocess.Popen([BINARY, "session", "write", session_id, *flags], stdin=reader)
            writer.sendall(b"x" * (65 * MIB))
            assert wait_until(lambda: cluster.read_disk(session_id, 4).body == b"xxxx", 30), "no part was applied"
            if not IS_CONTROL:
                writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        check_equal(process.wait(60), 0 if IS_CONTROL else 3, "exit code after 64 MiB were applied")


run_case(check_exit_codes)
