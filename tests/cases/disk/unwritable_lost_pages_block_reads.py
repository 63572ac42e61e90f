#!/usr/bin/env python3
"""A read of lost pages that the store has intact must be answered while the host's disk refuses writes.

Steps: save a session with 1 MiB of memory and 8 MiB on its disk, resume it, and read its disk. Zero the VM's disk file
and make it immutable, so that each write fails. Read the disk in parts of 512 KiB, each with a timeout of 30 s. Needs
root.
Expected: each read returns its data or an error. storage.md, Lost pages, documents the wait as a limit.
With --control the file stays writable.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import IS_CONTROL, describe_session
from harness.power_support import move_to_faulty_disk, run_command

READ_BYTES = MIB // 2


def check_reads():
    cluster, data = Cluster(2), os.urandom(8 * MIB)
    host = cluster.hosts["host-1"]
    move_to_faulty_disk(host)
    with cluster.exclude_host("host-1"):
        cluster.create_idle_session("s1", data, memory_bytes=MIB, disk_bytes=16 * MIB)
    cluster.resume_session("s1", host="host-1")
    assert cluster.read_disk("s1", len(data)).body == data, "wrong data before the fault"
    disk_path = next(host.data_directory.rglob("disk"))
    with open(disk_path, "r+b") as file:
        file.write(bytes(len(data)))
    if not IS_CONTROL:
        run_command("chattr", "+i", disk_path)
    for offset in range(0, len(data), READ_BYTES):
        response = cluster.read_disk("s1", READ_BYTES, offset, timeout=30)
        figure = f"offset={offset}: status {response.status} after {response.elapsed:.1f} s"
        is_answered = response.status >= 500 or response.body == data[offset : offset + READ_BYTES]
        if not check_that(is_answered, "the read is answered", figure):
            break
    run_command("chattr", "-i", disk_path)
    return f"{figure}, {describe_session(cluster, 's1')} host health={cluster.get_host('host-1').get('health')}"


run_case(check_reads, host_options=["no_peer_reads"])
