#!/usr/bin/env python3
"""A migration is aborted only if nothing is transferred for 30 s (sandboxes.md#live-migration).

Steps: save 200 MiB on a host whose cache is too small to pin them, so that the migration's source reads them back.
Limit the store's downloads to 5 MB/s, and call `migrate` up to twice. No node fails, and the downloads never pause.
Expected: a call answers 200, and the session is on host-2.
With --control the downloads are not limited.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.migration_support import IS_CONTROL, create_session_on_first_host


def count_downloaded_bytes(cluster):
    return sum(cluster.get_metrics(host)["sandplane_host_downloaded_bytes_total"] for host in cluster.hosts.values())


def check_migration():
    cluster = Cluster(2, host_flags="--cache-size 32MiB")
    create_session_on_first_host(cluster, "s1", os.urandom(200 * MIB), memory_bytes=16 * MIB, disk_bytes=256 * MIB)
    cluster.checkpoint_session("s1")
    if not IS_CONTROL:
        cluster.set_store_profile(download_bandwidth=5_000_000)
    abort_count = 0
    for _ in range(2):
        previous_bytes = count_downloaded_bytes(cluster)
        response = cluster.send_command("s1", "migrate", timeout=150)
        downloaded_mib = (count_downloaded_bytes(cluster) - previous_bytes) / MIB
        print(f"migrate: {response}; the hosts downloaded {downloaded_mib:.0f} MiB meanwhile")
        if response.status == 200:
            break
        abort_count += 1
    check_that(cluster.get_session("s1")["host"] == "host-2", "the session has moved to host-2")
    return f"{abort_count} migrations were aborted"


run_case(check_migration)
