#!/usr/bin/env python3
"""An eviction without any fault must not report invalid reads, which raise the alert SandplaneInvalidReads.

Steps: write 48 MiB, checkpoint, and overwrite them. Limit the store's download bandwidth to 4 MB/s. Drain the host.
Expected: sandplane_host_invalid_reads_total stays 0, because no object is damaged.
With --control only 3 bytes are overwritten, so no pack is collected. --evict sends `evict` instead of the drain.
With --pins the session first leaves pins on the host, whose packs are collected before the drain scrubs them.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, wait_until
from harness.data_support import HAS_PINS, IS_CONTROL, READ_BACK_FLAGS

MAX_PIN_ATTEMPTS = 5


def pin_all_packs(cluster, host):
    """Evict s1 with 48 MiB pinned on host. A slow disk drops cache writes, so a retry first reads the disk again."""
    for _ in range(MAX_PIN_ATTEMPTS):
        cluster.evict_session("s1")
        if (pinned_bytes := cluster.get_metrics(host)["sandplane_host_pinned_bytes"]) >= 48 * MIB:
            return
        print(f"retrying with pinned_bytes={pinned_bytes:.0f}")
        cluster.resume_session("s1", host=host.name)
        response = cluster.read_disk("s1", 48 * MIB)
        assert response.status == 200, f"read of s1: {response}"
    raise AssertionError(f"pinned_bytes={pinned_bytes:.0f} is below 48 MiB after {MAX_PIN_ATTEMPTS} evictions")


def check_invalid_reads():
    cluster = Cluster(2, host_flags=READ_BACK_FLAGS)
    session = cluster.create_session("s1", os.urandom(48 * MIB))
    host = cluster.hosts[session["host"]]
    cluster.checkpoint_session("s1")
    first_packs = cluster.list_objects(".pack")
    if HAS_PINS:
        pin_all_packs(cluster, host)
        session = cluster.resume_session("s1", host=host.name)
    cluster.write_disk(session, os.urandom(3 if IS_CONTROL else 48 * MIB))
    if HAS_PINS and not IS_CONTROL:
        cluster.evict_session("s1")
        assert wait_until(lambda: not any(path.exists() for path in first_packs), 60), "the packs are not collected"
    cluster.set_store_profile(download_bandwidth="4MB")
    if "--evict" in sys.argv:
        cluster.send_command("s1", "evict")
    else:
        cluster.set_draining(host.name, True)
    if HAS_PINS:
        assert wait_until(lambda: cluster.is_host_drained(host.name), 60), "the host is not drained after 60 s"
    else:
        assert cluster.wait_for_state("s1", ["idle"], 45), "the session is not idle after 45 s"
    invalid_read_count = cluster.get_metrics(host)["sandplane_host_invalid_reads_total"]
    if not check_equal(invalid_read_count, 0, "sandplane_host_invalid_reads_total"):
        print(host.log_path.read_text().splitlines()[-1], cluster.get_host(host.name), sep="\n")
    return f"{invalid_read_count:.0f} invalid reads"


run_case(check_invalid_reads)
