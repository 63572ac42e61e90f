#!/usr/bin/env python3
"""A host that has a copy of the bucket, while the replicas have the original, must not save sessions there.

Steps: copy all objects to a second store, and restart host-2 with its endpoint. Write to a session on host-2 and
evict it. If the eviction waits, correct the endpoint. Resume the session on host-1.
Expected: "a wrong bucket [...] only delays work": the session is not idle until its snapshot is in the cluster's store.
With --control host-2 has another address of the original store.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_equal, run_case, wait_until
from harness.move_support import start_store_copy


def restart_host(host, endpoint):
    host.stop_process()
    host.set_flag("--s3-endpoint", endpoint)
    host.start_process()
    assert host.wait_until_ready(), f"{host.name} is not ready with endpoint={endpoint}"


def check_eviction():
    cluster, is_control = Cluster(2), "--control" in sys.argv
    host = cluster.hosts["host-2"]
    cluster.create_idle_session("work", b"old")
    restart_host(host, (Proxy(cluster.store.port) if is_control else start_store_copy(cluster)).url)
    cluster.write_disk(cluster.resume_session("work", host="host-2"), b"new")
    cluster.send_command("work", "evict")
    is_idle = bool(cluster.wait_for_state("work", ["idle"], 20))
    check_equal(is_idle, is_control, "whether the eviction ends")
    if not is_idle:
        check_equal(cluster.get_host("host-2")["health"], "store_unreachable", "the host's health")
        restart_host(host, cluster.store.url)
        check_equal(bool(cluster.wait_for_state("work", ["idle"])), True, "whether it ends after the correction")
    assert wait_until(lambda: not host.list_vms(), 10), "the VM was not destroyed"
    response = cluster.send_command("work", "resume", {"host": "host-1"}, timeout=60)
    check_equal(cluster.read_disk("work", 3).body, b"new", "the saved write")
    return f"the resume gave {response.status}, dead_reason={cluster.get_session('work').get('dead_reason')}"


run_case(check_eviction, host_options=["no_peer_reads"])
