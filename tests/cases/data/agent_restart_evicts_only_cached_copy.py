#!/usr/bin/env python3
"""A restart of the agent must not evict the only intact copy of a running VM's missing pages from the cache.

Steps: host-1 has a disk of 10 GiB, so its cache keeps 4 GiB free. Create a session from a template of 64 MiB, write to
it, and wait until the template is cached. Remove the template's packs from the store and report the damage, which pins
the cached files. Another program takes space until 3 GiB are free. Restart the agent with SIGKILL, drain host-1, and
read the disk on host-2. Needs root, and mkfs.xfs in PATH. No write of that disk fails.
Expected: the session has its data (runbook.md, Hosts: a restarted agent adopts its VMs; storage.md, Rewrites).
With --control the agent is not restarted.
"""

import os
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, build_random_template, describe_session, restart_agent
from harness.power_support import move_to_faulty_disk

TEMPLATE_BYTES = 64 * MIB


def check_restart():
    cluster = Cluster(2)
    host = cluster.hosts["host-1"]
    move_to_faulty_disk(host, size_bytes=10240 * MIB, file_system="xfs")
    template = build_random_template(cluster, "base", TEMPLATE_BYTES)
    template_packs = [path for path in cluster.list_objects("templates") if path.suffix == ".pack"]
    with cluster.exclude_host("host-2"):
        cluster.create_session("s1", b"work", template="base")

    def get_cached_bytes():
        return sum(path.stat().st_size for path in (host.data_directory / "cache").rglob("*") if path.is_file())

    assert wait_until(lambda: get_cached_bytes() >= TEMPLATE_BYTES, 20), "the template is not cached"
    time.sleep(1)
    for path in template_packs:
        path.unlink()
    assert cluster.call_api("POST", "templates/base/report-damage", {}).status == 204, "report-damage"
    time.sleep(2)
    with open(host.data_directory / "other-program.bin", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(host.data_directory).free - 3072 * MIB)
    time.sleep(4)
    print(f"cached bytes below the reserve: {get_cached_bytes()}")
    if not IS_CONTROL:
        restart_agent(host)
        print(f"cached bytes after the restart: {get_cached_bytes()}")
    cluster.set_draining("host-1", True)
    assert cluster.wait_for_state("s1", ["idle", "dead"], 40), "s1 is not idle 40 s after the drain"
    time.sleep(3)
    cluster.send_command("s1", "resume", {"host": "host-2"}, timeout=10)
    response = cluster.read_disk("s1", TEMPLATE_BYTES, timeout=10)
    figure = f"read status {response.status}, {describe_session(cluster, 's1')}"
    check_that(response.body == b"work" + template[4:], "the session has its data", figure)
    return figure


run_case(check_restart, host_options=["evict_on_drain"])
