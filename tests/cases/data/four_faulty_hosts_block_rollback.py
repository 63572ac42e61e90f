#!/usr/bin/env python3
"""Retries of a rollback must reach a host that can restore its intact snapshot.

Steps: checkpoint 32 MiB in s1 on host-1, and crash host-1. host-2 is healthy and runs three VMs. The store's replies to
four empty hosts have a flipped bit. The store sends 4 MB/s, so a verification takes 8 s. Accept the rollback up to
4 times, each at once and with the current epoch.
Expected: one of the attempts succeeds.
With --control three hosts have corrupt reads. With --idle s1 is evicted before the crash, so its resume is no rollback.
With --low-space one host has corrupt reads, and host-2 is `disk_full` with 60 MiB available, which suffices for s1.
Its control leaves the disk empty. With --slow-reads each GET takes 200 ms, so the leader probes the restoring host.
With --four-hosts four hosts have corrupt reads in any variant.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, describe_session, fill_disk
from harness.qemu_support import NO_CHECKPOINT_FLAGS

LEASE_FLAGS = "--suspect-timeout 3s --lease-duration 6s"
MAX_ATTEMPT_COUNT = 4
HAS_LOW_SPACE = "--low-space" in sys.argv
HAS_SLOW_READS = "--slow-reads" in sys.argv
FAULTY_HOST_COUNT = 4 if "--four-hosts" in sys.argv else 1 if HAS_LOW_SPACE else 3 if IS_CONTROL else 4


def send_rollback(cluster, **fields):
    body = {"allow_rollback": True, "epoch": cluster.get_session("s1")["epoch"], **fields}
    return cluster.send_command("s1", "resume", body, timeout=60)


def check_rollback():
    disk_sizes = {"host-2": "256m"} if HAS_LOW_SPACE else None
    cluster = Cluster(2 + FAULTY_HOST_COUNT, LEASE_FLAGS, NO_CHECKPOINT_FLAGS, proxy_store=True, disk_sizes=disk_sizes)
    data, host_names = os.urandom(32 * MIB), list(cluster.hosts)
    cluster.create_idle_session("s1", b"x", memory_bytes=16 * MIB, disk_bytes=128 * MIB)
    cluster.write_disk(cluster.resume_session("s1", host="host-1"), data)
    for index in range(3):
        cluster.create_idle_session(f"other-{index}", b"x")
        cluster.resume_session(f"other-{index}", host="host-2")
    cluster.checkpoint_session("s1")
    if "--idle" in sys.argv:
        cluster.evict_session("s1")
    if HAS_LOW_SPACE and not IS_CONTROL:
        path = fill_disk(cluster.hosts["host-2"])
        os.truncate(path, path.stat().st_size - 60 * MIB)
        assert wait_until(lambda: cluster.get_host("host-2")["health"] == "disk_full", 10), "host-2 is not disk_full"
    cluster.hosts["host-1"].crash_host()
    assert wait_until(lambda: cluster.get_host("host-1")["state"] == "expired", 20), "host-1 has not expired"
    for name in host_names[2:]:
        cluster.hosts[name].store_proxy.is_corrupting = True
    cluster.set_store_profile(download_bandwidth="4MB", **({"get_latency": "200ms"} if HAS_SLOW_READS else {}))
    statuses = []
    while len(statuses) < MAX_ATTEMPT_COUNT and 200 not in statuses:
        response = send_rollback(cluster)
        statuses.append(response.status)
        print(response, describe_session(cluster, "s1"))
    if not check_that(200 in statuses, "a rollback without a host succeeds", statuses):
        print(f"with host=host-2: {send_rollback(cluster, host='host-2').status}")
    check_that(cluster.read_disk("s1", 4096).body == data[:4096], "the saved page is read")
    return f"statuses {statuses} with {FAULTY_HOST_COUNT} faulty hosts"


run_case(check_rollback, timeout=300, host_options=["no_peer_reads"])
