#!/usr/bin/env python3
"""A backup with a valid checksum and an inconsistent state must be refused before a replica stores it.

Steps: take a backup, raise its host's `incarnation` by 1 so that the host has no current lease, and compute the
checksum again. Restore it. Then start the replicas with `--restore` and the unchanged backup, in the same directories.
Expected: no replica panics, and the second start gives a ready cluster.
--control computes the checksum again without the change. Needs the Python package `blake3`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from blake3 import blake3

from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case, wait_until
from harness.recovery_support import HostSupervisor, start_restore, write_backup


def find_incarnation_offset(payload, url):
    """The host's url precedes the key and the three varints of `capacity`, and the key of `incarnation`."""
    offset = payload.index(url.encode()) + len(url) + 1
    for _ in range(3):
        while payload[offset] & 0x80:
            offset += 1
        offset += 1
    assert payload[offset : offset + 2] == b"\x0a\x01", f"unknown encoding of a host: {payload[offset : offset + 2]}"
    return offset + 1


def count_panics(cluster):
    return sum("panicked" in node.log_path.read_text() for node in cluster.coordinators)


def check_inconsistent_backup():
    cluster = Cluster(1, coordinator_flags=SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    cluster.create_idle_session("s1", b"data")
    backup_path, edited_path = write_backup(cluster), cluster.directory / "edited.bin"
    payload = bytearray(backup_path.read_bytes()[:-32])
    payload[find_incarnation_offset(payload, cluster.hosts["host-1"].url)] += "--control" not in sys.argv
    edited_path.write_bytes(payload + blake3(payload).digest())
    start_restore(cluster, edited_path)
    wait_until(lambda: not any(node.is_running() for node in cluster.coordinators), 15)
    exit_codes = [node.process.poll() for node in cluster.coordinators]
    panic_count = count_panics(cluster)
    check_equal(panic_count, 0, f"number of replicas that panicked (exit codes {exit_codes})")
    for line in cluster.coordinators[0].log_path.read_text().splitlines():
        if "panicked" in line:
            print(line[:300])

    for node in cluster.coordinators:
        node.stop_process()
        node.start_process("--restore", backup_path)
    is_ready = all(node.wait_until_ready(25) for node in cluster.coordinators)
    exit_codes = [node.process.poll() for node in cluster.coordinators]
    check_that(is_ready, "the replicas are ready with the unchanged backup", f"exit codes {exit_codes}")
    return f"{panic_count} of 3 replicas panicked; ready with the unchanged backup: {is_ready}"


run_case(check_inconsistent_backup)
