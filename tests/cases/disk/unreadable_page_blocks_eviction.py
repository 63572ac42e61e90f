#!/usr/bin/env python3
"""A session must settle although a page of its VM's disk file can no longer be read.

Steps: on a host with a default ext4 file system on a thin-provisioned volume, checkpoint a session and write 1 MiB
more. The volume is full for 1 s while the kernel writes these pages back. After the kernel has dropped them from its
cache, reading them gives EIO. Drain the host. Needs root, and a kernel that answers such reads with EIO.
With --shutdown the whole file system instead answers every read and write with EIO.
Expected: within 60 s the session is saved, or is reported as lost, and then resumes on the other host.
With --control the disk does not fail.
"""

import contextlib
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.power_support import IS_CONTROL, move_to_faulty_disk


def check_unreadable_page():
    cluster = Cluster(2)
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host)
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", b"saved", memory_bytes=16 * MIB, disk_bytes=64 * MIB)
    cluster.checkpoint_session("s1")
    disk.sync_file_system()
    cluster.write_disk(session, os.urandom(MIB), 8 * MIB)
    if "--shutdown" in sys.argv and not IS_CONTROL:
        disk.shut_down_file_system()
    else:
        with contextlib.nullcontext() if IS_CONTROL else disk.exhaust_pool():
            disk.reclaim_page_cache()
        disk.reclaim_page_cache()
    print("read of the new pages:", cluster.read_disk("s1", 8, 8 * MIB))
    cluster.set_draining(host.name, True)
    is_settled = cluster.wait_for_state("s1", ["idle"])
    session = cluster.get_session("s1")
    detail = f"state={session['state']} rollback_required={session['rollback_required']}"
    check_that(is_settled, "the session is idle 60 s after the drain", detail)
    print("host-1:", {key: cluster.get_host(host.name)[key] for key in ("state", "health", "vm_count")})
    body = {"allow_rollback": True, "epoch": session["epoch"]}
    response = cluster.send_command("s1", "resume", body, timeout=20)
    if check_that(response.status == 200, "resume with allow_rollback", response):
        check_that(cluster.read_disk("s1", 5).body == b"saved", "the saved data is readable")
    print(*host.log_path.read_text().splitlines()[-1:])
    return detail


run_case(check_unreadable_page, host_options=["no_peer_reads"])
