#!/usr/bin/env python3
"""An eviction must end, and save the VM's writes, if MinIO reports bit rot in a pack whose pages the VM holds.

Needs MinIO (MINIO_PROGRAM, or `minio` in PATH), and root for a network namespace.
Steps: write 6 MiB and checkpoint. Invert 16 bytes in MinIO's file of the largest pack, so that MinIO's own checksum
fails. Write elsewhere, and drain the host. Wait 90 s, and read on the other host.
Expected: the session is idle and has all data, because its VM held every page (storage.md, Read-back: "Damage causes
a rewrite").
With --control the pack is not damaged. --evict sends `evict` instead of the drain.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, enter_network_namespace, run_case
from harness.clients_support import MinioCluster
from harness.data_support import IS_CONTROL, describe_session, invert_bytes


def check_eviction():
    enter_network_namespace()
    cluster, data = MinioCluster(2), os.urandom(6 * MIB)
    session = cluster.create_session("s1", data)
    cluster.checkpoint_session("s1")
    saved_id = cluster.get_session("s1")["saved_snapshot"]["id"]
    path = max(cluster.store.data_directory.rglob("part.1"), key=lambda path: path.stat().st_size)
    if not IS_CONTROL:
        invert_bytes(path, path.stat().st_size * 3 // 4)
    cluster.write_disk(session, b"later work", 64 * MIB)
    start_time = time.monotonic()
    if "--evict" in sys.argv:
        cluster.send_command("s1", "evict")
    else:
        cluster.set_draining(session["host"], True)
    is_idle = cluster.wait_for_state("s1", ["idle"], 90)
    duration = time.monotonic() - start_time
    check_that(is_idle, "the session is idle within 90 s", describe_session(cluster, "s1"))
    is_saved = cluster.get_session("s1")["saved_snapshot"]["id"] != saved_id
    check_that(is_saved, "the write after the checkpoint is saved")
    figure = f"after {duration:.0f} s: {describe_session(cluster, 's1')}"
    if not is_idle:
        print(cluster.hosts[session["host"]].log_path.read_text().splitlines()[-1])
        print("verify, which starts a rewrite:", cluster.call_api("POST", "sessions/s1/verify", {}).status)
    cluster.send_command("s1", "resume", {"host": cluster.get_other_host(session["host"])})
    response = cluster.read_disk("s1", len(data), timeout=15)
    check_that(response.body == data, "the data after the eviction", response.status)
    return figure


run_case(check_eviction, host_options=["evict_on_drain", "no_peer_reads"])
