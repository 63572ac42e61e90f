#!/usr/bin/env python3
"""A drain must end if the host cannot read an unsaved page, and the session's template is reported as damaged.

Steps: overwrite all pages of a session's template and checkpoint it, on a host with an ext4 file system. Write 1 MiB
more, and shorten the device so that the last of these pages gives EIO. Damage one frame of the template, and run
`fleet verify`, which reports that. Drain the host. Needs root.
Expected: the session leaves `evicting` within 60 s (architecture.md: a drain always ends). If a rollback is offered, it
returns the checkpoint.
Options: --control damages no template. With --inherited the checkpoint needs the damaged frame.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import (
    IS_CONTROL,
    PAGE_BYTES,
    build_random_template,
    describe_session,
    find_pack,
    invert_bytes,
)
from harness.power_support import move_to_faulty_disk, run_command
from harness.qemu_support import NO_CHECKPOINT_FLAGS


def check_drain():
    cluster = Cluster(2, host_flags=f"--cache-size 0 {NO_CHECKPOINT_FLAGS}")
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host, size_bytes=256 * MIB)
    template_data = build_random_template(cluster, "base", 4 * MIB)
    written_data = os.urandom(PAGE_BYTES if "--inherited" in sys.argv else len(template_data))
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", written_data, template="base")
    saved_data = cluster.read_disk("s1", len(template_data)).body
    cluster.checkpoint_session("s1")
    disk.sync_file_system()
    # ext4 allocates the next large write after this file, and so after the blocks of all other files.
    run_command("fallocate", "--length", 64 * MIB, host.data_directory / "padding")
    cluster.write_disk(session, os.urandom(MIB), 8 * MIB)
    disk.sync_file_system()
    (host.data_directory / "padding").unlink()
    disk.truncate_device(next(host.data_directory.glob("vms/*/s1@*/disk")), 9 * MIB - PAGE_BYTES)
    disk.reclaim_page_cache()
    if not IS_CONTROL:
        invert_bytes(*find_pack(cluster, "templates", template_data[2 * MIB :][:64]))
    print("fleet verify:", cluster.verify_fleet().stdout.strip())
    cluster.set_draining("host-1", True)
    has_ended = cluster.wait_for_state("s1", ["idle", "dead"], 60)
    figure = describe_session(cluster, "s1")
    check_that(has_ended, "the eviction ends", figure)
    if figure.startswith("state=idle"):
        response = cluster.accept_rollback("s1")
        check_that(cluster.read_disk("s1", len(saved_data)).body == saved_data, "the rollback's data", response)
    return figure


run_case(check_drain)
