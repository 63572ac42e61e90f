#!/usr/bin/env python3
"""A host with a copy of the bucket must not give up the only intact copy of a saved page.

"A wrong bucket only delays work" (storage.md#store-identity), and a `drained` host is safe to erase (R30).
Steps: checkpoint a session that exceeds the cache of host-1. Restart that agent with a current copy of the bucket, and
damage one pack in the cluster's bucket. Migrate the session, and drain host-1. If it becomes `drained`, erase it, and
otherwise give it the cluster's bucket again. Evict the session.
Expected: the checkpointed page is read.
With --control the agent restarts with the cluster's bucket.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import describe_session, find_pack, invert_bytes
from harness.move_support import start_store_copy
from harness.store_support import (
    IS_CONTROL,
    PAGE_OFFSET,
    restart_node,
    retire_drained_host,
    write_page_outside_working_set,
)


def check_saved_page():
    cluster = Cluster(2, host_flags="--cache-size 8MiB")
    host = cluster.hosts["host-1"]
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", memory_bytes=MIB, disk_bytes=64 * MIB)
    page = write_page_outside_working_set(cluster, session)
    cluster.checkpoint_session("s1")
    time.sleep(5)
    restart_node(host, None if IS_CONTROL else start_store_copy(cluster).url)
    invert_bytes(*find_pack(cluster, "s1", page[:64]))
    migration = cluster.send_command("s1", "migrate", timeout=60)
    is_erased = retire_drained_host(cluster, host.name, 15)
    if not is_erased:
        restart_node(host, cluster.store.url)
    cluster.send_command("s1", "evict")
    cluster.wait_for_state("s1", ["idle", "dead"], 30)
    read = cluster.read_disk("s1", len(page), PAGE_OFFSET, timeout=15)
    check_that(read.body == page, "the checkpointed page is read", "" if read.body == page else read)
    return (
        f"migrate {migration.status}; host-1 erased: {is_erased}; read {read.status}; {describe_session(cluster, 's1')}"
    )


run_case(check_saved_page)
