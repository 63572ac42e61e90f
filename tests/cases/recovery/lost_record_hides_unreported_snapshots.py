#!/usr/bin/env python3
"""A recovery from the archive must use the snapshots that a host has stored within `max_unsaved_age`.

Steps: a client writes a counter to a session whose `max_unsaved_age` is 4 s. Cut only the replicas off from the store
for 25 s, so that the record of the next checkpoint is not archived. Lose the replicas and the host, restore a backup,
and accept the rollback.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control the replicas reach the store.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, read_counter
from harness.recovery_support import HostSupervisor, restore_backup, route_replicas_through_store_proxy, write_backup

MAX_UNSAVED_AGE, MARGIN_SECONDS, OUTAGE_SECONDS = 4, 6, 25


def check_lost_writes():
    cluster = Cluster(2, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster, excluded=["host-1"])
    store_proxy = route_replicas_through_store_proxy(cluster)
    fields = {"memory_bytes": MIB, "disk_bytes": MIB, "max_unsaved_age_seconds": MAX_UNSAVED_AGE}
    writer = CounterWriter(cluster, create_session_on_first_host(cluster, "s1", b"data", **fields))
    cluster.checkpoint_session("s1")
    backup_path = write_backup(cluster)
    store_proxy.is_blocked = not IS_CONTROL
    time.sleep(OUTAGE_SECONDS)
    writer.stop_writes()
    cluster.hosts["host-1"].crash_host()
    print(f"the store has {len(cluster.list_objects('manifest'))} manifests")
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", cluster.store.url)
    restore_backup(cluster, backup_path, ["host-1"])
    is_rolled_back = wait_until(lambda: cluster.accept_rollback("s1").status == 200, 40, 1)
    assert is_rolled_back, f"no rollback after 40 s: {cluster.get_session('s1')}"
    lost_seconds = writer.measure_lost_seconds(read_counter(cluster, "s1"))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes, 240)
