#!/usr/bin/env python3
"""A rewrite must save the template pages whose only intact copy is in the cache, if its disk has room for them.

Steps: host-1 has a disk of 10 GiB, so its cache keeps 4 GiB free. Create a session from a template of 192 MiB, and wait
until that is cached. Another program takes space until 8 MiB more than the reserve are free. Remove the template's
packs from the store, report the damage, and drain host-1 with uploads of 10 MB/s. Read the disk on host-2.
Needs root, and mkfs.xfs in PATH. No write of that disk fails.
Expected: the session has its data (storage.md, Rewrites). The disk has twenty times the space that the pages need.
With --small-disk the disk has 1 GiB, and the reserve is half of it. With --control the other program takes no space.
"""

import os
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, build_random_template, describe_session
from harness.power_support import move_to_faulty_disk

TEMPLATE_BYTES, DISK_BYTES = 192 * MIB, (1024 if "--small-disk" in sys.argv else 10240) * MIB


def check_rewrite():
    cluster = Cluster(2)
    move_to_faulty_disk(cluster.hosts["host-1"], size_bytes=DISK_BYTES, file_system="xfs")
    host, template = cluster.hosts["host-1"], build_random_template(cluster, "base", TEMPLATE_BYTES)
    template_packs = [path for path in cluster.list_objects("templates") if path.suffix == ".pack"]
    with cluster.exclude_host("host-2"):
        cluster.create_session("s1", b"work", template="base")

    def get_cached_bytes():
        return sum(path.stat().st_size for path in (host.data_directory / "cache").rglob("*") if path.is_file())

    assert wait_until(lambda: get_cached_bytes() >= TEMPLATE_BYTES, 20), "the template is not cached"
    if not IS_CONTROL:
        with open(host.data_directory / "other-program.bin", "wb") as file:
            usage = shutil.disk_usage(host.data_directory)
            os.posix_fallocate(file.fileno(), 0, usage.free - min(4096 * MIB, usage.total // 2) - 8 * MIB)
    time.sleep(1)
    assert get_cached_bytes() >= TEMPLATE_BYTES, "the template was evicted before the damage"
    for path in template_packs:
        path.unlink()
    cluster.set_store_profile(upload_bandwidth="10MB")
    assert cluster.call_api("POST", "templates/base/report-damage", {}).status == 204, "report-damage"
    time.sleep(1)
    cluster.set_draining("host-1", True)
    assert cluster.wait_for_state("s1", ["idle", "dead"], 90), "s1 is not idle 90 s after the drain"
    time.sleep(5)
    cluster.send_command("s1", "resume", {"host": "host-2"})
    responses = [cluster.read_disk("s1", 64 * MIB, offset, 10) for offset in range(0, TEMPLATE_BYTES, 64 * MIB)]
    figure = f"read statuses {[it.status for it in responses]}, {describe_session(cluster, 's1')}"
    check_that(b"".join(it.body for it in responses) == b"work" + template[4:], "the session has its data", figure)
    print(
        *[
            line[:260]
            for line in host.log_path.read_text().splitlines()
            if "upload failed" in line or "inherits" in line
        ],
        sep="\n",
    )
    return figure


run_case(check_rewrite, host_options=["no_peer_reads"])
