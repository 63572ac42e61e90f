#!/usr/bin/env python3
"""A session must settle although an unsaved page that was written back without an error can never be read again.

Steps: on a host with an ext4 file system, checkpoint a session, write 1 MiB more, and sync. Shorten the device so that
the last of these pages gives EIO, as a bad sector does, and drop the page cache. Drain the host. Needs root.
Expected: within 30 s the session is saved, or is reported as lost, and then resumes on the other host.
With --control the device keeps its size.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case
from harness.power_support import IS_CONTROL, PAGE_BYTES, move_to_faulty_disk, run_command

WRITE_OFFSET = 8 * MIB
LAST_PAGE_OFFSET = WRITE_OFFSET + MIB - PAGE_BYTES


def check_bad_sector():
    cluster = Cluster(2)
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host, size_bytes=256 * MIB)
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", b"saved", memory_bytes=16 * MIB, disk_bytes=64 * MIB)
    cluster.checkpoint_session("s1")
    disk.sync_file_system()
    # ext4 allocates the next large write after this file, and so after the blocks of all other files.
    run_command("fallocate", "--length", 64 * MIB, host.data_directory / "padding")
    cluster.write_disk(session, os.urandom(MIB), WRITE_OFFSET)
    disk.sync_file_system()
    (host.data_directory / "padding").unlink()
    if not IS_CONTROL:
        (disk_path,) = host.data_directory.glob("vms/*/s1@*/disk")
        disk.truncate_device(disk_path, LAST_PAGE_OFFSET)
    disk.reclaim_page_cache()
    response = cluster.read_disk("s1", 8, LAST_PAGE_OFFSET)
    print(f"read of the last page: {response}")
    assert (response.status == 200) == IS_CONTROL, f"read of the last page: {response}"

    cluster.set_draining(host.name, True)
    is_settled = cluster.wait_for_state("s1", ["idle"], 30)
    session = cluster.get_session("s1")
    figure = f"state={session['state']} rollback_required={session['rollback_required']}"
    check_that(is_settled, "the session is idle 30 s after the drain", figure)
    response = cluster.send_command("s1", "resume", {"allow_rollback": True, "epoch": session["epoch"]}, timeout=10)
    if check_that(response.status == 200, "resume with allow_rollback", response):
        check_equal(cluster.read_disk("s1", 5).body, b"saved", "the saved data")
    print(*host.log_path.read_text().splitlines()[-1:])
    return figure


run_case(check_bad_sector, host_options=["no_peer_reads"])
