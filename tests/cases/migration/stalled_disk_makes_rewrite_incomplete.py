#!/usr/bin/env python3
"""A rewrite must save the pages whose only intact copy is in the cache, also after a short stall of the disk.

Steps: on host-1, create a session `s1` from a template of 16 MiB, and wait until it is cached. Block the writes of the
host's device for 30 s, while checkpoints of another session write to the cache. Meanwhile remove the template's packs
from the store, report the damage, and evict `s1`. After the stall, drain and stop host-1, and read `s1` on host-2.
Needs root and loop devices.
Expected: the session has its data (storage.md, Rewrites).
With --control the device does not stall. With --pins the hosts have no --read-back, and a repair from the cache can
precede the end of host-1.
"""

import contextlib
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task, wait_until
from harness.data_support import IS_CONTROL, READ_BACK_FLAGS, build_random_template, describe_session
from harness.migration_support import create_session_on_first_host
from harness.power_support import move_to_faulty_disk

TEMPLATE_BYTES = 16 * MIB


def check_rewrite():
    cluster = Cluster(2, host_flags=READ_BACK_FLAGS)
    host = cluster.hosts["host-1"]
    # The creation of a cache file then waits for the device.
    disk = move_to_faulty_disk(host, mount_options="dirsync")
    template = build_random_template(cluster, "base", TEMPLATE_BYTES)
    template_packs = [path for path in cluster.list_objects("templates") if path.suffix == ".pack"]
    create_session_on_first_host(cluster, "s1", b"work", template="base")

    def get_cached_bytes():
        return sum(path.stat().st_size for path in (host.data_directory / "cache").glob("template*"))

    assert wait_until(lambda: get_cached_bytes() >= TEMPLATE_BYTES, 20), "the template is not cached"
    quiet = create_session_on_first_host(cluster, "quiet", memory_bytes=64 * MIB, disk_bytes=MIB)
    disk.sync_file_system()
    with contextlib.nullcontext() if IS_CONTROL else disk.stall_writes():
        # Another program's sync makes the file system wait for the device.
        start_task(disk.sync_file_system)
        for _ in range(4):
            cluster.call_guest(quiet, "PUT", "memory?offset=0", os.urandom(16 * MIB), timeout=2)
            cluster.send_command("quiet", "checkpoint", timeout=2)
            time.sleep(1.5)
        time.sleep(3)
        for path in template_packs:
            path.unlink()
        assert cluster.call_api("POST", "templates/base/report-damage", {}).status == 204, "report-damage"
        cluster.send_command("s1", "evict")
        time.sleep(15)
        print(f"at the end of the stall: {describe_session(cluster, 's1')}")
    assert cluster.wait_for_state("s1", ["idle", "dead"], 60), "s1 is not idle 60 s after the stall"
    time.sleep(3)
    print(f"after the stall: {describe_session(cluster, 's1')}")
    cluster.set_draining("host-1", True)
    assert wait_until(lambda: cluster.is_host_drained("host-1"), 40), "host-1 is not drained after 40 s"
    host.crash_host()
    wait_until(lambda: cluster.send_command("s1", "resume", {"host": "host-2"}).status == 200, 20, 2)
    response = cluster.read_disk("s1", TEMPLATE_BYTES, timeout=10)
    figure = f"read status {response.status}, {describe_session(cluster, 's1')}"
    check_that(response.body == b"work" + template[4:], "the session has its data", figure)
    print(*[line[:260] for line in host.log_path.read_text().splitlines() if "inherits" in line], sep="\n")
    return figure


run_case(check_rewrite, timeout=240, host_options=["no_peer_reads"])
