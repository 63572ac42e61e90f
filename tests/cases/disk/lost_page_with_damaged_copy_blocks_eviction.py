#!/usr/bin/env python3
"""An eviction must end, and save the unsaved work, if the host's disk has lost a page whose saved copy is damaged.

Steps: save a session with 32 MiB, resume it on a host without a cache, read its disk, and write to another page. Damage
one page of one pack, and change that page in the VM's file. Evict the session. Put the pack back, and verify the
session.
Expected: the eviction ends (storage.md, Lost pages), and the repaired session has all of its data.
With --control the VM's file is not changed.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import IS_CONTROL, describe_session, find_pack, invert_bytes


def check_eviction():
    cluster, data = Cluster(1, host_flags="--cache-size 0"), os.urandom(32 * MIB)
    cluster.create_idle_session("s1", data)
    assert cluster.read_disk("s1", len(data)).body == data, "wrong data before the fault"
    cluster.write_disk(cluster.resume_session("s1"), b"work")
    pack_path, pack_offset = find_pack(cluster, "s1", data[MIB : MIB + 64])
    intact_pack = pack_path.read_bytes()
    invert_bytes(pack_path, pack_offset)
    if not IS_CONTROL:
        invert_bytes(max(cluster.hosts["host-1"].data_directory.rglob("disk")), MIB)
    cluster.send_command("s1", "evict")
    has_ended = cluster.wait_for_state("s1", ["idle", "dead"], 60)
    figure = describe_session(cluster, "s1")
    if check_that(has_ended, "the eviction ends", figure):
        pack_path.write_bytes(intact_pack)
        cluster.send_command("s1", "verify")
        check_that(
            cluster.wait_for_state("s1", ["idle"], 60), "the session is repaired", describe_session(cluster, "s1")
        )
        response = cluster.read_disk("s1", len(data))
        check_that(response.body == b"work" + data[4:], "the session has its data", response.status)
    return figure


run_case(check_eviction, 240)
