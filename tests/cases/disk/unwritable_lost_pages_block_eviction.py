#!/usr/bin/env python3
"""An eviction must end if the host's disk has lost more saved pages than fit the VM's memory, and refuses their repair.

Steps: save a session with 1 MiB of memory and 8 MiB on its disk, resume it, read its disk, and write to its memory.
Zero the VM's disk file and make it immutable, so that each write fails. Read the disk for 2 s, and evict. Needs root.
Expected: the session is idle within 30 s, requires no rollback, and has its data.
With --rewrite a pack of the session is damaged too, which only the host's cache has intact.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import describe_session, find_pack, invert_bytes
from harness.power_support import move_to_faulty_disk, run_command


def check_eviction():
    cluster, data = Cluster(2, host_flags="--checkpoint-idle-delay 0s --checkpoint-interval 0s"), os.urandom(8 * MIB)
    host = cluster.hosts["host-1"]
    move_to_faulty_disk(host)
    with cluster.exclude_host("host-1"):
        cluster.create_idle_session("s1", data, memory_bytes=MIB, disk_bytes=16 * MIB)
    session = cluster.resume_session("s1", host="host-1")
    assert cluster.read_disk("s1", len(data)).body == data, "wrong data before the fault"
    assert cluster.call_guest(session, "PUT", "memory?offset=0", b"unsaved").status == 200, "write to memory"
    disk_path = next(host.data_directory.rglob("disk"))
    with open(disk_path, "r+b") as file:
        file.write(bytes(len(data)))
    run_command("chattr", "+i", disk_path)
    assert cluster.read_disk("s1", len(data), timeout=2).status in (0, 503), "the lost pages were repaired"
    if "--rewrite" in sys.argv:
        invert_bytes(*find_pack(cluster, "s1", data[MIB : MIB + 64]))
    cluster.send_command("s1", "evict")
    is_saved = cluster.wait_for_state("s1", ["idle"], 30) and not cluster.get_session("s1")["rollback_required"]
    figure = describe_session(cluster, "s1")
    run_command("chattr", "-i", disk_path)
    if check_that(is_saved, "the VM is saved", figure):
        memory = cluster.call_guest(cluster.resume_session("s1", host="host-2"), "GET", "memory?offset=0&length=7")
        is_intact = memory.body == b"unsaved" and cluster.read_disk("s1", len(data)).body == data
        check_that(is_intact, "the session has its data", memory)
    return figure


run_case(check_eviction, host_options=["no_peer_reads"])
