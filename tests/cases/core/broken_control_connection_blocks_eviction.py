#!/usr/bin/env python3
"""An upload whose capture has ended with its control connection must start over, and not read that capture for ever.

Steps: write 256 MiB, slow the store, and request a checkpoint. During its upload, write 4 bytes, and shut down the
agent's control connection to the VM once (pidfd_getfd and shutdown on the VM's end; needs the right to trace the VM's
process). The VM and the agent keep running, and the agent reconnects. Remove the store's limit, and evict the session.
Expected: the session is `idle` within 30 s plus the upload time, and has all writes.
With --control the connection stays open.
"""

import contextlib
import ctypes
import os
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case, start_task, wait_until

SYS_PIDFD_GETFD, SETTLING_SECONDS = 438, 40


def shut_down_control_connection(pid):
    """The agent's ordered connection is the VM's only unnamed socket whose peer is another process."""
    pidfd, libc, count = os.pidfd_open(pid), ctypes.CDLL(None, use_errno=True), 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(path).startswith("socket:"):
                descriptor = libc.syscall(SYS_PIDFD_GETFD, pidfd, int(path.name), 0)
                assert descriptor >= 0, f"pidfd_getfd: {os.strerror(ctypes.get_errno())}"
                with socket.socket(fileno=descriptor) as stream:
                    credentials = stream.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
                    if not stream.getsockname() and int.from_bytes(credentials[:4], sys.byteorder) != pid:
                        stream.shutdown(socket.SHUT_RDWR)
                        count += 1
    assert count == 1, f"found {count} control connections of process {pid}"


def check_broken_connection():
    cluster = Cluster(1)
    host = cluster.hosts["host-1"]
    session = cluster.create_session("s1", os.urandom(256 * MIB))
    cluster.set_store_profile(upload_bandwidth="20MB")
    start_task(cluster.send_command, "s1", "checkpoint", timeout=120)
    assert wait_until(lambda: cluster.get_metrics(host)["sandplane_host_upload_pending_bytes"], 10), "no upload started"
    cluster.write_disk(session, b"last")
    if "--control" not in sys.argv:
        shut_down_control_connection(*host.list_vms())
    cluster.set_store_profile()
    check_equal(cluster.read_disk("s1", 4).body, b"last", "the VM still serves")
    cluster.send_command("s1", "evict")
    is_idle = cluster.wait_for_state("s1", ["idle"], SETTLING_SECONDS)
    warnings = [line for line in host.log_path.read_text().splitlines() if "capture" in line]
    check_that(is_idle, f"the session is idle within {SETTLING_SECONDS} s", warnings[-1:] or "")
    state, retry_count = (
        cluster.get_session("s1")["state"],
        cluster.get_metrics(host)["sandplane_host_store_retries_total"],
    )
    check_equal(cluster.read_disk("s1", 4).body, b"last", "the last write")
    return f"the session was {state}, after {retry_count:.0f} retries"


run_case(check_broken_connection)
