#!/usr/bin/env python3
"""A restored session must keep its template's pages if its host learns of the adoption and of the resume at once.

Steps: build a template, take a backup, and create s1 from the template. Restore the backup. Drop the replies to the
host from just before the adoption phase until a client has sent its resume with allow_rollback, or for 10 s if the
recovery waits for the host. The fault ends by closing the host's connections. No process restarts.
Checkpoint, evict and read.
The archived log is deleted before the restore, which therefore searches the store.
Expected: the disk is the same before and after the eviction.
With --control no reply is dropped.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, start_task, wait_until
from harness.data_support import PAGE_BYTES, build_random_template
from harness.leads_support import IS_CONTROL, has_replica_logged, track_connections
from harness.recovery_support import HostSupervisor, delete_archive, start_restore, wait_for_recovery, write_backup


def check_template_pages():
    cluster = Cluster(1, "--suspect-timeout 3s --lease-duration 20s", proxy_nodes=True)
    HostSupervisor(cluster)
    image = build_random_template(cluster, "base", 4 * MIB)
    backup_path, data = write_backup(cluster), os.urandom(PAGE_BYTES)
    cluster.create_session("s1", data, template="base")
    expected = data + image[PAGE_BYTES:]
    proxies = [proxy for proxy in cluster.hosts["host-1"].proxies if proxy.source]
    close_functions = [track_connections(proxy) for proxy in proxies]
    delete_archive(cluster)
    start_restore(cluster, backup_path)

    assert wait_until(lambda: has_replica_logged(cluster, b"Reconciling"), 30, 0.01), (
        "no replica logged the first phase"
    )
    time.sleep(19.5)
    for proxy in proxies:
        proxy.is_reply_blocked = not IS_CONTROL

    def resume_after_recovery():
        wait_for_recovery(cluster)
        assert wait_until(lambda: cluster.get_session("s1").get("rollback_required"), 5), "s1 was not recovered"
        return cluster.accept_rollback("s1")

    resume = start_task(resume_after_recovery)
    cluster.coordinators[0].wait_until_ready(10)
    time.sleep(0.5)
    for proxy, close_connections in zip(proxies, close_functions, strict=False):
        close_connections()
        proxy.is_reply_blocked = False
    assert resume.result(40).status in (200, 503), f"resume with allow_rollback: {resume.result()}"
    assert cluster.read_disk("s1", len(expected)).body == expected, "wrong data in the VM"
    cluster.checkpoint_session("s1")
    cluster.evict_session("s1")
    response = cluster.read_disk("s1", len(expected))
    offsets = range(0, len(expected), PAGE_BYTES)
    wrong_count = sum(response.body[it : it + PAGE_BYTES] != expected[it : it + PAGE_BYTES] for it in offsets)
    check_equal(wrong_count, 0, "pages that differ after the eviction")
    return f"status {response.status}; {wrong_count} of {len(offsets)} pages differ"


run_case(check_template_pages)
