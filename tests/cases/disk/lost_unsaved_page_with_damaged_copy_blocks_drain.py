#!/usr/bin/env python3
"""A drain must end if the host's disk has lost an unsaved page whose older copy in the store is damaged.

Steps: save a session with 32 MiB, resume it on a host without a cache, and read its disk. Overwrite one page. Damage
the older copy of that page in its pack, change the page in the VM's file, and verify the session. Drain the host.
Expected: the session is `dead` with `vm_unsavable` within 60 s (architecture.md: a drain always ends; storage.md: no
rollback is offered to a corrupt snapshot). The store and the disk answer every request.
With --control the session is not verified, so the eviction must find the damage.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, PAGE_BYTES, describe_session, find_pack, invert_bytes


def check_drain():
    cluster, data = Cluster(2, host_flags="--cache-size 0"), os.urandom(32 * MIB)
    with cluster.exclude_host("host-1"):
        cluster.create_idle_session("s1", data)
    session = cluster.resume_session("s1", host="host-1")
    assert cluster.read_disk("s1", len(data)).body == data, "wrong data before the fault"
    cluster.write_disk(session, os.urandom(PAGE_BYTES), MIB)
    invert_bytes(*find_pack(cluster, "s1", data[MIB : MIB + 64]))
    invert_bytes(next(cluster.hosts["host-1"].data_directory.rglob("disk")), MIB)
    if not IS_CONTROL:
        cluster.send_command("s1", "verify")
        is_damage_known = wait_until(lambda: cluster.get_session("s1")["saved_snapshot"]["integrity"] == "corrupt", 15)
        assert is_damage_known, describe_session(cluster, "s1")
    cluster.set_draining("host-1", True)
    has_ended = cluster.wait_for_state("s1", ["idle", "dead"], 60)
    figure = f"host-1 is {cluster.get_host('host-1')['state']}, {describe_session(cluster, 's1')}"
    check_that(has_ended, "the eviction ends", figure)
    dead_reason = cluster.get_session("s1")["dead_reason"]
    check_that(dead_reason == "vm_unsavable", "no rollback is offered to the damaged snapshot", figure)
    return figure


run_case(check_drain)
