#!/usr/bin/env python3
"""A deleted session's data leaves the store and the caches, except for packs that forks use (storage.md#cache).

Steps: fork an idle session. Then write a secret to the parent, checkpoint it and evict it, which pins the secret's
pack. The fork never had that pack. Write to the fork and evict it, remove the fork's own pack from the store and the
cache, and verify the fork, which is then `corrupt`. Delete the parent, and watch the store for 75 s.
Expected: once the secret has left the store it does not return, and in the end no cache has it.
With --control the fork stays intact.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, capture_result, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, describe_session, find_pack

WATCH_SECONDS = 75


def select_files_with_data(paths, data):
    contents = ((path, capture_result(path.read_bytes)) for path in paths)
    return [path for path, content in contents if isinstance(content, bytes) and data in content]


def check_deleted_data():
    cluster = Cluster(1)
    cache_directory = cluster.hosts["host-1"].data_directory / "cache"
    secret, fork_data = os.urandom(MIB), os.urandom(MIB)
    cluster.create_idle_session("parent", os.urandom(MIB), memory_bytes=MIB, disk_bytes=16 * MIB)
    response = cluster.send_command("parent", "fork", {"ids": ["child"], "idle": True})
    assert response.status == 201, f"fork: {response}"
    cluster.write_disk(cluster.resume_session("parent"), secret, 4 * MIB)
    cluster.checkpoint_session("parent")
    cluster.evict_session("parent")
    cluster.write_disk(cluster.resume_session("child"), fork_data, 8 * MIB)
    cluster.evict_session("child")
    assert wait_until(lambda: cluster.get_host("host-1")["vm_count"] == 0, 10), "host-1 still has a VM"
    if not IS_CONTROL:
        for path in [find_pack(cluster, "child", fork_data[:64])[0], *cache_directory.glob("session@child@*")]:
            path.unlink()
        cluster.send_command("child", "verify")
        assert wait_until(lambda: "integrity=corrupt" in describe_session(cluster, "child"), 40), "no verdict"
    assert cluster.call_api("DELETE", "sessions/parent").status == 204, "DELETE did not give 204"
    start_time, was_stored, return_count = time.monotonic(), True, 0
    while time.monotonic() < start_time + WATCH_SECONDS:
        is_stored = bool(select_files_with_data(cluster.list_objects("parent"), secret[:64]))
        if is_stored != was_stored:
            print(f"{time.monotonic() - start_time:.0f} s after the delete: is_stored={is_stored}")
            was_stored, return_count = is_stored, return_count + is_stored
        time.sleep(0.25)
    cached_count = len(select_files_with_data(cache_directory.iterdir(), secret[:64]))
    check_that(return_count == 0, "the collected pack is not stored again")
    check_that(cached_count == 0, "no cache file has the secret")
    return f"the secret returned {return_count} times; is_stored={was_stored}; {cached_count} cache files have it"


run_case(check_deleted_data)
