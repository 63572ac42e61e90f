#!/usr/bin/env python3
"""A pinned pack stays until its scrub (storage.md#pins), and an import keeps every write that reached the store
(recovery.md).

Steps: take a backup. Fork a session, read one inherited page in the fork, damage that page's pack in the store, and
evict the fork, which pins that pack. Delete the parent. Lose the replicas and the archive, import the backup, and wait
for 70 s.
Expected: the fork's page is read after the rollback that the import asks for. The host's disk was never lost.
With --control the backup follows the fork.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import describe_session, find_pack, invert_bytes
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup
from harness.store_support import IS_CONTROL, PAGE_BYTES, PAGE_OFFSET, write_page_outside_working_set


def check_saved_page():
    cluster = Cluster(1, "--suspect-timeout 3s --lease-duration 6s")
    host, session = cluster.hosts["host-1"], cluster.create_session("parent", memory_bytes=MIB, disk_bytes=64 * MIB)
    page, backup_path = write_page_outside_working_set(cluster, session), write_backup(cluster)
    assert (response := cluster.send_command("parent", "fork", {"ids": ["child"]})).status == 201, response
    if IS_CONTROL:
        backup_path = write_backup(cluster, "later.bin")
    cluster.write_disk(cluster.resume_session("child"), b"child")
    time.sleep(1)
    assert cluster.read_disk("child", PAGE_BYTES, PAGE_OFFSET).body == page, "the fork lacks the page"
    invert_bytes(*find_pack(cluster, "parent", page[:64]))
    cluster.evict_session("child")
    assert cluster.call_api("DELETE", "sessions/parent").status == 204, "the parent is not deleted"
    assert wait_until(lambda: not host.list_vms(), 10), "the VMs were not destroyed"
    HostSupervisor(cluster)
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    time.sleep(70)
    pinned_bytes = cluster.get_metrics(host)["sandplane_host_pinned_bytes"]
    wait_until(lambda: cluster.accept_rollback("child").status == 200, 20, 1)
    read = cluster.read_disk("child", PAGE_BYTES, PAGE_OFFSET, timeout=15)
    check_that(read.body == page, "the saved page is read", "" if read.body == page else read)
    return f"{pinned_bytes:.0f} bytes were pinned; read {read.status}; {describe_session(cluster, 'child')}"


run_case(check_saved_page)
