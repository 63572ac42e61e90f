#!/usr/bin/env python3
"""A drain must end if MinIO reports bit rot in a pack of which the VM holds only some pages.

Needs MinIO (MINIO_PROGRAM, or `minio` in PATH), and root for a network namespace.
Steps: write 6 MiB and evict. Invert 16 bytes near the end of MinIO's file of the largest pack. Resume on another host,
read the intact part of the disk, write elsewhere, and drain the host. Wait 45 s (--wait SECONDS).
Expected: the session is idle (architecture.md: a drain always ends; storage.md, Rewrites: if the VM lacks some pages,
"an eviction ends").
With --control the pack is not damaged. --evict sends `evict` instead of the drain. --checkpoint sends `evict`,
returns to the session once its snapshot is not intact, writes, and expects a checkpoint to give 409,
because its snapshot is stored and inherits the damaged pages.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, enter_network_namespace, map_concurrently, run_case, wait_until
from harness.clients_support import MinioCluster
from harness.data_support import IS_CONTROL, describe_session, invert_bytes

WAIT_SECONDS = int(sys.argv[sys.argv.index("--wait") + 1]) if "--wait" in sys.argv else 45
CHUNK_BYTES = MIB // 4


def check_checkpoint(cluster):
    cluster.send_command("s1", "evict")
    wait_until(lambda: cluster.get_session("s1")["saved_snapshot"]["integrity"] != "intact", WAIT_SECONDS)
    cluster.write_disk(cluster.resume_session("s1"), b"latest work", 64 * MIB)
    status = cluster.send_command("s1", "checkpoint", timeout=WAIT_SECONDS).status
    check_that(status == (200 if IS_CONTROL else 409), "the checkpoint after the return is answered", status)
    return f"checkpoint status {status}: {describe_session(cluster, 's1')}"


def check_drain():
    enter_network_namespace()
    cluster = MinioCluster(2)
    first_host = cluster.create_idle_session("s1", os.urandom(6 * MIB))["host"]
    path = max(cluster.store.data_directory.rglob("part.1"), key=lambda path: path.stat().st_size)
    if not IS_CONTROL:
        invert_bytes(path, path.stat().st_size * 7 // 8)
    session = cluster.resume_session("s1", host=cluster.get_other_host(first_host))
    statuses = map_concurrently(
        lambda offset: cluster.read_disk("s1", CHUNK_BYTES, offset, timeout=2).status, range(0, 6 * MIB, CHUNK_BYTES)
    )
    print(f"{statuses.count(200)} of {len(statuses)} chunks are readable")
    cluster.write_disk(session, b"later work", 64 * MIB)
    if "--checkpoint" in sys.argv:
        return check_checkpoint(cluster)
    start_time = time.monotonic()
    if "--evict" in sys.argv:
        cluster.send_command("s1", "evict")
    else:
        cluster.set_draining(session["host"], True)
    is_idle = cluster.wait_for_state("s1", ["idle"], WAIT_SECONDS)
    figure = f"after {time.monotonic() - start_time:.0f} s: {describe_session(cluster, 's1')}"
    if not check_that(is_idle, f"the session is idle within {WAIT_SECONDS} s"):
        lines = cluster.hosts[session["host"]].log_path.read_text().splitlines()
        print(*[line for line in lines if "retrying" not in line][-6:], lines[-1], sep="\n")
    return figure


run_case(check_drain, 2 * WAIT_SECONDS + 60, host_options=["evict_on_drain", "no_peer_reads"])
