#!/usr/bin/env python3
"""A lazy Linux guest must be evicted within the settling bound if its host's disk has lost its restored pages.

Steps: write 1,500 small files in a sandbox, and pause it. Resume it on a host whose XFS file system is on a
thin-provisioned volume, and read every second file. The volume is full for 1 s while the kernel writes the restored
pages back, and the kernel drops them from its cache. Evict the session, and wait 100 s. Needs root and mkfs.xfs.
With --read the guest reads the files again before the eviction.
Expected: the session is idle within 30 s, and has its files or requires a rollback.
With --control the volume is never full.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, check_that, get_stdout, run_case
from harness.guests_support import describe_session
from harness.power_support import IS_CONTROL, move_to_faulty_disk
from harness.qemu_support import NO_CHECKPOINT_FLAGS

DROP_CACHES = "sync; echo 3 > /proc/sys/vm/drop_caches"
HASH_COMMAND = f"cd /opt; {DROP_CACHES}; cat f*[02468] | md5sum"


def check_linux_guest():
    cluster = QemuCluster(2, memory="256MiB", host_flags=NO_CHECKPOINT_FLAGS)
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host, size_bytes=2048 * MIB, file_system="xfs")
    with cluster.exclude_host("host-1"):
        sandbox = Sandbox.create("base", timeout=900)
    session_id = sandbox.sandbox_id
    sandbox.commands.run(
        "cd /opt; head -c 12000K /dev/urandom | split -b 8K -d -a 4 - f; sync", user="root", timeout=90
    )
    expected = get_stdout(sandbox, HASH_COMMAND, user="root", timeout=60)
    cluster.evict_session(session_id)
    cluster.resume_session(session_id, host="host-1")
    assert get_stdout(sandbox, HASH_COMMAND, user="root", timeout=60) == expected, "wrong files before the fault"
    cluster.checkpoint_session(session_id)
    with contextlib.nullcontext() if IS_CONTROL else disk.exhaust_pool():
        disk.reclaim_page_cache(host.list_vms())
    disk.reclaim_page_cache(host.list_vms())
    if "--read" in sys.argv:
        start_time = time.monotonic()
        actual = get_stdout(sandbox, HASH_COMMAND, user="root", timeout=100, request_timeout=100)
        print(f"read after {time.monotonic() - start_time:.0f} s: {actual!r}; {describe_session(cluster, session_id)}")
        check_that(isinstance(actual, Exception) or actual == expected, "no wrong bytes are read")

    start_time = time.monotonic()
    cluster.send_command(session_id, "evict")
    is_idle = cluster.wait_for_state(session_id, ["idle"], 100)
    elapsed, log = time.monotonic() - start_time, host.log_path.read_text()
    figure = f"after {elapsed:.0f} s: {describe_session(cluster, session_id)}; "
    figure += f"{log.count('the disk has lost pages')} repairs, {log.count('upload failed')} failed uploads"
    check_that(is_idle and elapsed < 30, "the session is idle within 30 s", figure)
    if is_idle and not cluster.get_session(session_id)["rollback_required"]:
        cluster.resume_session(session_id, host="host-2")
        check_equal(get_stdout(sandbox, HASH_COMMAND, user="root", timeout=60), expected, "the files")
    return figure


run_case(check_linux_guest, 420, host_options=["no_peer_reads"])
