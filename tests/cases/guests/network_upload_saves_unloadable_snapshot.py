#!/usr/bin/env python3
"""A snapshot that is reported as saved must be restorable, also if its guest was uploading (P1, P4).

Steps: a guest uploads to a local server on 16 TCP connections. Its gateway process is delayed as on a busy host: it is
stopped for about 30 ms at a time. Fork the guest until a fork does not start, at most 40 times. Then kill the parent's
host, and accept the rollback to the snapshot that the last fork call has saved.
Expected: every fork starts, and the parent resumes with the file that it wrote before the first checkpoint.
With --eager the hosts restore eagerly. With --control the guest's connections are idle; its gateway is still delayed.
"""

import random
import signal
import socket
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, check_that, run_case, send_signal, start_task, wait_until
from harness.guest_network_support import IS_CONTROL, GuestCluster, find_gateway, isolate_network, serve_connections

MAX_FORK_COUNT = 40
IS_EAGER = "--eager" in sys.argv
UPLOAD_PROGRAM = f"""
import select, socket, time
streams = [socket.create_connection(("203.0.113.9", 9000)) for _ in range(16)]
deadline = time.time() + 300
while time.time() < deadline:
    for stream in select.select([], {"[]" if IS_CONTROL else "streams"}, [], 1)[1]:
        stream.send(bytes(1 << 17), socket.MSG_DONTWAIT)
"""


def discard_input(stream: socket.socket) -> None:
    while stream.recv(1 << 20):
        pass


def delay_process(pid: int, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        send_signal(pid, signal.SIGSTOP)
        time.sleep(random.uniform(0.5, 1.5) * (0.15 if IS_EAGER else 0.03))
        send_signal(pid, signal.SIGCONT)
        time.sleep(0.002)


def check_snapshots() -> str:
    isolate_network()
    serve_connections(9000, discard_input)
    host_flags = "--qemu-restore eager" if IS_EAGER else ""
    cluster = GuestCluster(dns_servers="none", coordinator_flags=SHORT_LEASE_FLAGS, host_flags=host_flags)
    cluster.create_guest("parent")
    cluster.run_command("parent", "sh", "-c", "echo saved > /work.txt")
    cluster.checkpoint_session("parent")
    cluster.start_python("parent", UPLOAD_PROGRAM)
    gateway_pid = find_gateway()
    time.sleep(2)

    for fork_count in range(1, MAX_FORK_COUNT + 1):
        fork_id, stop_event = f"fork-{fork_count}", threading.Event()
        delay_task = start_task(delay_process, gateway_pid, stop_event)
        time.sleep(0.2)
        response = cluster.send_command("parent", "fork", {"ids": [fork_id], "idle": True}, timeout=60)
        stop_event.set()
        delay_task.result()
        assert response.status == 201, f"fork: {response}"
        response = cluster.send_command(fork_id, "resume", {}, timeout=60)
        if response.status != 200:
            break
        cluster.call_api("DELETE", f"sessions/{fork_id}")
    check_that(response.status == 200, f"fork {fork_count} starts", response.json.get("message", ""))

    host = cluster.hosts[cluster.get_session("parent")["host"]]
    host.crash_host()
    host.start_process()
    assert wait_until(lambda: cluster.get_session("parent")["rollback_required"], 40), "no rollback is offered"
    print("saved_snapshot:", cluster.get_session("parent")["saved_snapshot"])
    for _ in range(3):
        response = cluster.accept_rollback("parent")
        if response.status == 200:
            break
    if check_that(response.status == 200, "the parent resumes from its snapshot", response.json.get("message", "")):
        check_equal(cluster.run_command("parent", "cat", "/work.txt"), (0, "saved"), "the parent has its file")
    else:
        print("verify:", cluster.send_command("parent", "verify", {}).json.get("saved_snapshot"))
        print("manifests of the parent:", sum("parent" in path.name for path in cluster.list_objects(".manifest")))
    return f"{fork_count} forks; the parent is {cluster.get_session('parent')['state']}"


run_case(check_snapshots, timeout=300)
