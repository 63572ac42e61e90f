#!/usr/bin/env python3
"""A rollback must not destroy the only protected copy of a template's page (api.md#damaged-snapshots, R30).

Steps: a session on host-1 reads one page of its template, and is checkpointed. host-2 caches the template for another
session. Cut host-1 off from the replicas, and damage that page's pack in the store. Accept the rollback, let host-1
return, and evict the session. Drain host-1 and host-2, and erase each once it is `drained`.
Expected: host-3 reads the page.
With --control host-1 returns without a rollback. With --uncached host-2 has not cached the template, which must pass
too.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import build_random_template, describe_session, find_pack, invert_bytes
from harness.store_support import IS_CONTROL, PAGE_BYTES, retire_drained_host

PAGE_OFFSET = 44 * MIB


def check_template_page():
    cluster = Cluster(3, "--suspect-timeout 3s --lease-duration 6s", proxy_nodes=True)
    host = cluster.hosts["host-1"]
    page = build_random_template(cluster, "base", 64 * MIB)[PAGE_OFFSET : PAGE_OFFSET + PAGE_BYTES]
    cluster.set_draining("host-3", True)
    with cluster.exclude_host("host-2"):
        cluster.create_idle_session("s1", b"", template="base")
        session = cluster.resume_session("s1")
    assert cluster.read_disk("s1", 8).status == 200, "s1 does not serve"
    time.sleep(2)  # Later reads are not in the next working set.
    assert cluster.read_disk("s1", PAGE_BYTES, PAGE_OFFSET).body == page, "s1 does not read its template"
    cluster.write_disk(session, b"saved")
    cluster.checkpoint_session("s1")
    if "--uncached" not in sys.argv:
        assert cluster.create_session("other", template="base")["host"] == "host-2", "other is not on host-2"
        time.sleep(4)
        assert cluster.call_api("DELETE", "sessions/other").status == 204, "other is not deleted"
    for proxy in host.proxies:
        proxy.is_blocked = True
    assert cluster.wait_for_state("s1", ["unreachable"], 30), "s1 is not unreachable"
    invert_bytes(*find_pack(cluster, "base", page[:64]))
    rollback_status = None if IS_CONTROL else cluster.accept_rollback("s1").status
    for proxy in host.proxies:
        proxy.is_blocked = False
    assert wait_until(lambda: cluster.get_host(host.name)["state"] == "ready", 30), "host-1 has not returned"
    assert cluster.wait_for_state("s1", ["active"], 30), describe_session(cluster, "s1")
    cluster.evict_session("s1")
    erased_names = [name for name in ("host-1", "host-2") if retire_drained_host(cluster, name)]
    cluster.set_draining("host-3", False)
    read = cluster.read_disk("s1", PAGE_BYTES, PAGE_OFFSET, timeout=15)
    check_that(read.body == page, "the page is read", "" if read.body == page else read)
    return f"rollback {rollback_status}; erased {erased_names}; read {read.status}; {describe_session(cluster, 's1')}"


run_case(check_template_page)
