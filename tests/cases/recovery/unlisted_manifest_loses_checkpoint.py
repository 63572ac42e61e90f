#!/usr/bin/env python3
"""A manifest that the store's listing omits during a restore must not make the session lose that snapshot.

Steps: evict s1 with `old`, and take a backup. Resume s1, write 4 KiB, and checkpoint. The VM's base keeps the older
snapshot in the store. Kill the host with its VM, and restore the backup, while a proxy removes the newer manifest from
the coordinators' listings. End the fault once the replicas are ready. Run `fleet verify`, resume s1 with
allow_rollback, which every restored session needs, and evict it. No object is damaged.
The archived log is deleted before the restore, which therefore searches the store.
Expected: s1 has the checkpoint's data, and that data is still in the store.
With --control the listings are complete.
"""

import os
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.clients_support import HttpProxy
from harness.leads_support import IS_CONTROL, is_stored, resume_with_rollback
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup


def check_unlisted_manifest():
    cluster = Cluster(2, coordinator_flags=f"{SHORT_LEASE_FLAGS} --sweep-interval 2s")
    supervisor, data = HostSupervisor(cluster), os.urandom(4096)
    cluster.create_idle_session("s1", b"old")
    backup_path = write_backup(cluster)
    cluster.write_disk(cluster.resume_session("s1", host="host-1"), data)
    cluster.checkpoint_session("s1")
    snapshot_id = re.escape(cluster.get_session("s1")["saved_snapshot"]["id"]).encode()
    entry_pattern = re.compile(rb"<Contents>(?:(?!</Contents>).)*/%s/\w+\.manifest<.*?</Contents>" % snapshot_id)
    supervisor.excluded.add("host-1")
    cluster.hosts["host-1"].crash_host()
    fault = {"is_active": not IS_CONTROL, "count": 0}

    def omit_manifest(head, _body, forward):
        response = forward()
        if fault["is_active"] and b"list-type=2" in head:
            # Spaces keep Content-Length valid.
            response, count = entry_pattern.subn(lambda entry: b" " * len(entry[0]), response)
            fault["count"] += count
        return response

    proxy = HttpProxy(cluster.store.port, omit_manifest)
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", proxy.url)
    delete_archive(cluster)
    restore_backup(cluster, backup_path, excluded_hosts=["host-1"])
    fault["is_active"] = False
    assert IS_CONTROL or fault["count"], "no listing contained the checkpoint's manifest"

    print(f"fleet verify: {cluster.verify_fleet().stdout.strip()[-300:]!r}")
    resume_with_rollback(cluster, "s1")
    response = cluster.read_disk("s1", len(data))
    check_that(response.body == data, "s1 has the checkpoint's data", f"{response.status} {response.body[:3]!r}")
    cluster.evict_session("s1")
    wait_until(lambda: not is_stored(cluster, data), 6, 0.5)
    check_that(is_stored(cluster, data), "the checkpoint's data is still in the store")
    return f"read {response.body[:3]!r}; the checkpoint's data is stored: {is_stored(cluster, data)}"


run_case(check_unlisted_manifest, host_options=["no_peer_reads"])
