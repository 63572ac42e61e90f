#!/usr/bin/env python3
"""A snapshot that is completely stored must be recorded without waiting for the read-back of inherited packs.

Steps: write 160 MiB and checkpoint. Limit the store's download bandwidth to 2 MB/s, as in an eviction wave; uploads
are not limited. Write "new" and evict. 45 s later, kill the host with its VM. Resume on the other host.
Expected: the session reads "new". storage.md says that a dirty VM is checkpointed 30 s after its
last request, and the upload took less than a second.
With --control the bandwidth is not limited. With --no-evict the session is not evicted, and its checkpoint saves it.
With --pins the hosts have the default settings.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.data_support import IS_CONTROL, READ_BACK_FLAGS, describe_session


def check_save():
    cluster = Cluster(2, SHORT_LEASE_FLAGS, host_flags=READ_BACK_FLAGS)
    session = cluster.create_session("s1", b"old" + os.urandom(160 * MIB))
    cluster.checkpoint_session("s1")
    manifests = set(cluster.list_objects(".manifest"))
    if not IS_CONTROL:
        cluster.set_store_profile(download_bandwidth="2MB")
    cluster.write_disk(session, b"new")
    start_time = time.monotonic()
    if "--no-evict" not in sys.argv:
        cluster.send_command("s1", "evict")
    assert wait_until(lambda: set(cluster.list_objects(".manifest")) - manifests, 44), "no new manifest"
    print(f"the new manifest is stored after {time.monotonic() - start_time:.1f} s")
    time.sleep(max(0, start_time + 45 - time.monotonic()))
    print("after 45 s:", describe_session(cluster, "s1"))
    cluster.hosts[session["host"]].crash_host()
    cluster.set_store_profile()
    assert cluster.wait_for_state("s1", ["idle"], 30), "the session is not idle"
    needs_rollback = cluster.get_session("s1")["rollback_required"]
    assert cluster.accept_rollback("s1").status == 200, "the resume failed"
    content = cluster.read_disk("s1", 3).body
    check_equal(content, b"new", "the write that preceded the crash by 45 s")
    return f"read {content!r}; rollback_required was {needs_rollback}"


run_case(check_save)
