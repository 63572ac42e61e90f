#!/usr/bin/env python3
"""Each end of a tunnel must reach the other side, also behind blocked data (journal/tunnel-states.md).

Steps: open one tunnel for each row below, with a guest server that records how its input ended.
Expected: complete data arrives whole and with EOF, and cut data ends with an error.

With --control only the rows without a fault run, which also pass with the guest agent of an earlier release.
"""

import contextlib
import socket
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, check_that, run_case, start_task, wait_until
from harness.tunnel_support import SERVER_PORT, open_tunnel, read_to_end

DATA_BYTES = 3_000_000
SERVER_SOURCE = f"""
import contextlib, select, socket, struct, threading, time
from pathlib import Path

def serve_tunnel(connection):
    _, name, *steps = connection.recv(32768).split()[1].decode().split("/")
    connection.sendall(b"HTTP/1.1 101 Switching Protocols\\r\\nConnection: Upgrade\\r\\nUpgrade: tcp\\r\\n\\r\\n")
    byte_count, ending = 0, "EOF"
    try:
        for step in steps:
            if step == "shutdown":
                connection.shutdown(socket.SHUT_WR)
            elif step == "sleep":
                time.sleep(8)
            elif step == "send":
                connection.sendall(bytes({DATA_BYTES}))
            elif step == "reply":
                connection.sendall(b"reply")
            elif step == "reset":
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            elif step == "poll":
                poller = select.poll()
                poller.register(connection, select.POLLERR)
                poller.poll()
            while step == "read" and (chunk := connection.recv(32768)):
                byte_count += len(chunk)
    except OSError:
        ending = "error"
    connection.close()
    Path("partial-" + name).write_text(f"{{byte_count}} {{ending}}")
    Path("partial-" + name).rename(name)

listener = socket.create_server(("127.0.0.1", {SERVER_PORT}))
Path("ready").touch()
while True:
    threading.Thread(target=serve_tunnel, args=(listener.accept()[0],)).start()
"""


def read_result(sandbox, name):
    wait_until(lambda: capture_result(sandbox.files.exists, name) is True, 40, 0.5)
    return str(capture_result(sandbox.files.read, name))


def write_until_error(tunnel):
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        if isinstance(capture_result(tunnel.send, b"x"), OSError):
            return True
        time.sleep(0.1)
    return False


def check_complete_data(cluster, sandbox):
    for name, steps, expected_reply in [("a", "sleep/read/reply", b"reply"), ("b", "shutdown/sleep/read", b"")]:
        tunnel = open_tunnel(cluster, sandbox, f"/{name}/{steps}")
        tunnel.sendall(bytes(DATA_BYTES))
        tunnel.shutdown(socket.SHUT_WR)
        check_equal(read_to_end(tunnel), (expected_reply, None), f"{steps}: the client's input")
        tunnel.close()
        check_equal(read_result(sandbox, name), f"{DATA_BYTES} EOF", f"{steps}: the server's input")
    tunnel = open_tunnel(cluster, sandbox, "/c/send")
    time.sleep(8)
    data, error = read_to_end(tunnel)
    check_equal((len(data), error), (DATA_BYTES, None), "the input of a late reader")


def check_closed_server(cluster, sandbox):
    tunnel = open_tunnel(cluster, sandbox, "/d/send")
    read_result(sandbox, "d")
    time.sleep(3)
    writer = start_task(write_until_error, tunnel)
    time.sleep(5)
    data, error = read_to_end(tunnel)
    check_equal((len(data), error), (DATA_BYTES, None), "the input of a client that writes to a closed server")
    check_equal(writer.result(), True, "whether its writes fail")


def check_blocked_reset(cluster, sandbox):
    tunnel = open_tunnel(cluster, sandbox, "/e/poll/read")
    tunnel.settimeout(3)
    with contextlib.suppress(TimeoutError):
        while True:
            tunnel.send(bytes(65536))
    tunnel.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    tunnel.close()
    result = read_result(sandbox, "e")
    check_that(result.endswith(" error"), "a server that does not read gets the client's reset", result)


def check_faults(cluster, sandbox):
    data, error = read_to_end(open_tunnel(cluster, sandbox, "/f/reply/reset"))
    check_equal((data, error is None), (b"reply", False), "the data before a server's reset, and whether EOF follows")
    tunnel = open_tunnel(cluster, sandbox, "/g/read")
    capture_result(sandbox.commands.run, "kill -KILL $PPID", user="root")
    check_that(read_to_end(tunnel)[1], "the client gets an error after a kill of the agent", "EOF")
    check_equal(read_result(sandbox, "g"), "0 error", "the server's input after a kill of the agent")
    tunnel = open_tunnel(cluster, sandbox, "/h/read")
    capture_result(sandbox.commands.run, "echo b > /proc/sysrq-trigger", user="root", timeout=10)
    check_that(read_to_end(tunnel)[1], "the client gets an error after a reboot of the guest", "EOF")


def check_states():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py > log 2>&1 & until test -e ready; do sleep 0.2; done")
    check_complete_data(cluster, sandbox)
    if "--control" not in sys.argv:
        check_closed_server(cluster, sandbox)
        check_blocked_reset(cluster, sandbox)
        check_faults(cluster, sandbox)


run_case(check_states)
