#!/usr/bin/env python3
"""A manifest that the store's listings omit during a restore and at the rollback must not be lost.

Steps: evict s1 with `old`, and take a backup. Resume s1, write 4 KiB, and checkpoint. Kill the host with its VM. While
a proxy removes the checkpoint's manifest from the coordinators' listings, restore the backup and resume s1 with
allow_rollback. End the fault, read s1, and evict it. No object is damaged.
The archived log is deleted before the restore, which therefore searches the store.
Expected: s1 has the checkpoint's data, and that data is still in the store.
With --control the fault ends before the resume.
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


class ListingFilter:
    """Blanks the entry of one snapshot's manifest in each listing, which keeps Content-Length valid."""

    def __init__(self, snapshot_id):
        self.is_enabled, self.omitted_count = True, 0
        self._key_pattern = re.compile(rf"/{re.escape(snapshot_id)}/\w+\.manifest<".encode())

    def filter_response(self, _head, _body, forward):
        return re.sub(rb"<Contents>.*?</Contents>", self._filter_entry, forward())

    def _filter_entry(self, entry):
        if not (self.is_enabled and self._key_pattern.search(entry[0])):
            return entry[0]
        self.omitted_count += 1
        return b" " * len(entry[0])


def check_twice_unlisted_manifest():
    cluster, data = Cluster(2, f"{SHORT_LEASE_FLAGS} --sweep-interval 2s"), os.urandom(4096)
    HostSupervisor(cluster).excluded.add("host-1")
    cluster.create_idle_session("s1", b"old")
    backup_path = write_backup(cluster)
    cluster.write_disk(cluster.resume_session("s1", host="host-1"), data)
    cluster.checkpoint_session("s1")
    listing_filter = ListingFilter(cluster.get_session("s1")["saved_snapshot"]["id"])
    store_url = HttpProxy(cluster.store.port, listing_filter.filter_response).url
    cluster.hosts["host-1"].crash_host()
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", store_url)
    delete_archive(cluster)
    restore_backup(cluster, backup_path, excluded_hosts=["host-1"])
    assert listing_filter.omitted_count, "no listing contained the checkpoint's manifest"
    listing_filter.is_enabled = not IS_CONTROL
    resume_with_rollback(cluster, "s1")
    listing_filter.is_enabled = False

    content = cluster.read_disk("s1", len(data)).body
    check_that(content == data, "s1 has the checkpoint's data", content[:3])
    cluster.evict_session("s1")
    is_collected = bool(wait_until(lambda: not is_stored(cluster, data), 10, 0.5))
    check_that(not is_collected, "the checkpoint's data is still in the store")
    return f"read {content[:3]!r}; the checkpoint's data was collected: {is_collected}"


run_case(check_twice_unlisted_manifest)
