#!/usr/bin/env python3
"""An eviction that gives up must not offer a rollback that destroys the only intact copy of saved pages.

Steps: save 32 MiB, resume on a host with an ext4 file system, and read all of it. Write 1 MiB elsewhere, and make its
last page a bad sector. Damage one saved page in its pack. Evict, and accept the rollback if one is offered. Needs root.
Expected: the checkpointed 32 MiB are still readable (storage.md: `dead` with `vm_unsavable` for a corrupt snapshot).
With --control the operator calls `verify` before the eviction.
With --lost-page the unsaved page is the damaged one, and is changed in the VM's file instead of being a bad sector. The
host's repair then reads the damage again and again. Expected: the session is not `idle` with an `intact` snapshot.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, PAGE_BYTES, describe_session, find_pack, invert_bytes
from harness.power_support import move_to_faulty_disk, run_command

DAMAGED_OFFSET, UNSAVED_OFFSET = 15 * MIB, 48 * MIB


def check_rollback():
    cluster, data = Cluster(2, host_flags="--cache-size 0"), os.urandom(32 * MIB)
    host = cluster.hosts["host-1"]
    disk, padding_path = move_to_faulty_disk(host, size_bytes=256 * MIB), host.data_directory / "padding"
    with cluster.exclude_host("host-1"):
        cluster.create_idle_session("s1", data, memory_bytes=16 * MIB, disk_bytes=64 * MIB)
    session = cluster.resume_session("s1", host="host-1")
    assert cluster.read_disk("s1", len(data)).body == data, "wrong data before the fault"
    disk.sync_file_system()
    disk_path = next(host.data_directory.glob("vms/*/s1@*/disk"))
    if "--lost-page" in sys.argv:
        cluster.write_disk(session, os.urandom(PAGE_BYTES), DAMAGED_OFFSET)
        invert_bytes(disk_path, DAMAGED_OFFSET)
    else:
        run_command("fallocate", "--length", 64 * MIB, padding_path)
        cluster.write_disk(session, os.urandom(MIB), UNSAVED_OFFSET)
        disk.sync_file_system()
        padding_path.unlink()
        disk.truncate_device(disk_path, UNSAVED_OFFSET + MIB - PAGE_BYTES)
        disk.reclaim_page_cache()
        assert cluster.read_disk("s1", len(data)).body == data, "the bad sector affects a saved page"
    invert_bytes(*find_pack(cluster, "s1", data[DAMAGED_OFFSET : DAMAGED_OFFSET + 64]))
    if IS_CONTROL:
        cluster.send_command("s1", "verify")
    pids = set(host.list_vms())
    cluster.send_command("s1", "evict")
    assert cluster.wait_for_state("s1", ["idle", "dead"], 60), "the eviction has not ended after 60 s"
    figure = describe_session(cluster, "s1")
    print(*[line[:300] for line in host.log_path.read_text().splitlines() if "corrupt" in line][:2], sep="\n")
    check_that("state=idle integrity=intact" not in figure, "the damaged snapshot is not offered as intact", figure)
    if "--lost-page" in sys.argv:
        return figure
    print("resume with allow_rollback:", cluster.accept_rollback("s1").status)
    is_destroyed = bool(wait_until(lambda: not pids & set(host.list_vms()), 3))
    response = cluster.read_disk("s1", len(data), timeout=10)
    check_that(response.body == data, "the checkpointed data is readable", f"status {response.status}")
    cluster.send_command("s1", "evict")
    cluster.wait_for_state("s1", ["dead"], 25)
    return f"offered: {figure}; first VM destroyed: {is_destroyed}; finally: {describe_session(cluster, 's1')}"


run_case(check_rollback)
