#!/usr/bin/env python3
"""A session that has no snapshot must not stay `evicting` if one of its pages can never be read again.

Steps: on a host with an ext4 file system, write 1 MiB to a new session, and sync. Shorten the device so that the last
of these pages gives EIO, as a bad sector does, and drop the page cache. Drain the host. Needs root.
Expected: within 40 s the session is saved or is reported as lost (architecture.md: a drain always ends).
With --control the device keeps its size.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import describe_session
from harness.power_support import IS_CONTROL, PAGE_BYTES, move_to_faulty_disk, run_command

LAST_PAGE_OFFSET = MIB - PAGE_BYTES


def check_first_eviction():
    cluster = Cluster(1)
    host = cluster.hosts["host-1"]
    disk, padding_path = move_to_faulty_disk(host, size_bytes=256 * MIB), host.data_directory / "padding"
    session = cluster.create_session("s1", memory_bytes=16 * MIB, disk_bytes=64 * MIB)
    disk.sync_file_system()
    # ext4 allocates the next large write after this file, and so after the blocks of all other files.
    run_command("fallocate", "--length", 64 * MIB, padding_path)
    cluster.write_disk(session, os.urandom(MIB))
    disk.sync_file_system()
    padding_path.unlink()
    if not IS_CONTROL:
        disk.truncate_device(next(host.data_directory.glob("vms/*/s1@*/disk")), LAST_PAGE_OFFSET)
    disk.reclaim_page_cache()
    statuses = [cluster.read_disk("s1", 8, offset).status for offset in (0, LAST_PAGE_OFFSET)]
    assert statuses[0] == 200 and (statuses[1] == 200) == IS_CONTROL, f"reads of the first and last page: {statuses}"
    assert not cluster.get_session("s1").get("saved_snapshot"), "s1 has a snapshot before the drain"

    cluster.set_draining(host.name, True)
    is_settled = cluster.wait_for_state("s1", ["idle", "dead"], 40)
    figure = f"host {cluster.get_host(host.name)['state']}, session {describe_session(cluster, 's1')}"
    check_that(is_settled, "the session is idle or dead 40 s after the drain", figure)
    print(*host.log_path.read_text().splitlines()[-1:])
    return figure


run_case(check_first_eviction)
