#!/usr/bin/env python3
"""A host must not become `drained` by comparing its pins with a copy of the bucket.

"A wrong bucket only delays work" (storage.md#store-identity), and a `drained` host is safe to erase (R30).
Steps: with default flags, checkpoint a session on host-1, and copy the bucket. Damage one pack in the cluster's bucket,
and evict the session, which pins that pack. Restart the agent with the copy, and wait for 15 s. Drain host-1. If it
becomes `drained`, erase it, and otherwise give it the cluster's bucket again.
Expected: the saved page is read.
With --control the agent restarts with the cluster's bucket. With --reported the host has failed `hosts/host-1/verify`
before the drain.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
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
    cluster = Cluster(2)
    host = cluster.hosts["host-1"]
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", memory_bytes=MIB, disk_bytes=64 * MIB)
    page = write_page_outside_working_set(cluster, session)
    cluster.checkpoint_session("s1")
    store_copy = start_store_copy(cluster)
    invert_bytes(*find_pack(cluster, "s1", page[:64]))
    cluster.evict_session("s1")
    assert wait_until(lambda: not host.list_vms(), 10), "the VM was not destroyed"
    restart_node(host, None if IS_CONTROL else store_copy.url)
    if "--reported" in sys.argv:
        print(f"verify: {cluster.call_api('POST', 'hosts/host-1/verify', {}, timeout=40)}")
    time.sleep(15)
    health = cluster.get_host(host.name)["health"]
    is_erased = retire_drained_host(cluster, host.name)
    if not is_erased:
        restart_node(host, cluster.store.url)
    read = cluster.read_disk("s1", len(page), PAGE_OFFSET, timeout=15)
    check_that(read.body == page, "the saved page is read", "" if read.body == page else read)
    return f"host-1 was {health}, erased: {is_erased}; read {read.status}; {describe_session(cluster, 's1')}"


run_case(check_saved_page)
