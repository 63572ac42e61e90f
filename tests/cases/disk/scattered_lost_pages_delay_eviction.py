#!/usr/bin/env python3
"""An eviction must end within the settling bound if its host's disk has lost many saved pages.

Steps: save a session with 1,000 separate pages (--pages COUNT), and resume it on a host whose XFS file system is on a
thin-provisioned volume. Read the pages, and write to memory. The volume is full for 1 s while the kernel writes the
restored pages back, and the kernel drops them from its cache. Evict the session, and wait 90 s (--wait SECONDS).
Needs root, and mkfs.xfs in PATH. With --overwrite the pages are changed in the VM's file instead.
Expected: the session is idle within 30 s (concepts.md, Settling bound), requires no rollback, and has its data.
With --control no page is lost.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case
from harness.data_support import PAGE_BYTES, invert_bytes
from harness.power_support import IS_CONTROL, move_to_faulty_disk


def get_option(name, default):
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


PAGE_COUNT, WAIT_SECONDS, SETTLING_BOUND = get_option("--pages", 1000), get_option("--wait", 90), 30
USES_OVERWRITE = "--overwrite" in sys.argv[1:]


def check_eviction():
    cluster = Cluster(2, host_flags="--checkpoint-idle-delay 0s --checkpoint-interval 0s")
    host = cluster.hosts["host-1"]
    disk = None if USES_OVERWRITE else move_to_faulty_disk(host, file_system="xfs")
    data = os.urandom(4 * PAGE_COUNT * PAGE_BYTES)
    offsets = range(0, len(data), 4 * PAGE_BYTES)
    with cluster.exclude_host("host-1"):
        cluster.create_idle_session("s1", data, memory_bytes=64 * MIB, disk_bytes=256 * MIB)
    session = cluster.resume_session("s1", host="host-1")
    for offset in offsets:
        response = cluster.call_guest(session, "GET", f"disk?offset={offset}&length={PAGE_BYTES}")
        assert response.body == data[offset : offset + PAGE_BYTES], f"read at offset={offset}: {response}"
    assert cluster.call_guest(session, "PUT", "memory?offset=0", b"unsaved").status == 200, "write to memory"
    time.sleep(2)
    if USES_OVERWRITE and not IS_CONTROL:
        path = next(host.data_directory.rglob("disk"))
        for offset in offsets:
            invert_bytes(path, offset)
    elif not IS_CONTROL:
        with disk.exhaust_pool():
            disk.reclaim_page_cache()
        disk.reclaim_page_cache()

    start_time = time.monotonic()
    cluster.send_command("s1", "evict")
    is_idle = cluster.wait_for_state("s1", ["idle"], WAIT_SECONDS)
    elapsed, session, log = time.monotonic() - start_time, cluster.get_session("s1"), host.log_path.read_text()
    figure = f"{session['state']} after {elapsed:.1f} s, rollback_required={session['rollback_required']}; "
    figure += f"{log.count('the disk has lost pages')} repairs, {log.count('upload failed')} failed uploads"
    check_that(is_idle and elapsed < SETTLING_BOUND, f"the session is idle within {SETTLING_BOUND} s", figure)
    print(*[line[:260] for line in log.splitlines() if "lost pages" in line][-3:], sep="\n")
    if is_idle and check_that(not session["rollback_required"], "the VM is saved", figure):
        check_equal(cluster.read_disk("s1", len(data)).body == data, True, "the disk is intact")
    return figure


run_case(check_eviction, WAIT_SECONDS + 120, host_options=["no_peer_reads"])
