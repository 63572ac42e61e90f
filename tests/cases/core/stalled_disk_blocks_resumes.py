#!/usr/bin/env python3
"""An unpinned restore must leave a host whose disk is stalled, when another host is healthy and empty.

Steps: put each of two hosts on an ext4 loop device, and evict a session. Freeze the file system of the host that ran
it, like a disk that has stopped answering. Resume the session without naming a host, and create six new sessions.
Expected: the resume and the creates succeed within 40 s, on the other host.
With --control the host's agent is paused with SIGSTOP instead. Needs root, mkfs.ext4 and fsfreeze.
"""

import contextlib
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, map_concurrently, run_case, send_signal, start_task
from harness.processes import enter_mount_namespace

IS_CONTROL = "--control" in sys.argv
SIZES, TIMEOUT = dict(memory_bytes=MIB, disk_bytes=MIB), 40


def mount_volume(node):
    image_path = node.data_directory.with_suffix(".ext4")
    node.stop_process()
    subprocess.run(["mkfs.ext4", "-q", "-d", node.data_directory, image_path, "400M"], check=True, capture_output=True)
    subprocess.run(["mount", "-oloop", image_path, node.data_directory], check=True)
    node.start_process()
    assert node.wait_until_ready(), f"{node.name} is not ready on its volume"


@contextlib.contextmanager
def stall_host(host):
    if IS_CONTROL:
        send_signal(host.process.pid, signal.SIGSTOP)
        yield
        return
    assert host.data_directory.is_mount(), f"{host.data_directory} is not a volume"
    subprocess.run(["fsfreeze", "--freeze", host.data_directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", host.data_directory], check=True)


def check_stalled_disk():
    cluster = Cluster(2)
    enter_mount_namespace()
    for host in cluster.hosts.values():
        mount_volume(host)
    name = cluster.create_idle_session("s", b"data", **SIZES)["host"]
    with stall_host(cluster.hosts[name]):
        resume_task = start_task(cluster.send_command, "s", "resume", {}, timeout=TIMEOUT)
        creates = map_concurrently(
            lambda it: cluster.call_api("POST", "sessions", {"id": f"n{it}", **SIZES}, TIMEOUT), range(6)
        )
        response, session = resume_task.result(), cluster.get_session("s")
        print("session:", session["state"], "on", session["host"], "; stalled host:", cluster.get_host(name))
    check_that(response.status == 200, f"the resume succeeds within {TIMEOUT} s", response)
    failure_count = sum(it.status != 201 for it in creates)
    check_equal(failure_count, 0, f"creates that did not succeed within {TIMEOUT} s")
    return f"the resume gave {response.status} after {response.elapsed:.1f} s, and {failure_count} of 6 creates failed"


run_case(check_stalled_disk, host_options=["no_peer_reads"])
