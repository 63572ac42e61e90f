#!/usr/bin/env python3
"""A lost page must be repaired or end its VM, also if an earlier agent has stored a snapshot that was never recorded.

Steps: on a host with its own ext4 file system, write to a saved session and evict it while the host's reports are
blocked. Kill the agent once the snapshot is stored. The device fails its writes for 1 s while the kernel writes the
VM's pages back, and the kernel drops them from its cache. Start the agent, and drain the host. Wait 60 s.
Needs root. With --overwrite the page is changed in the VM's file instead, which does not.
Expected: the session is idle and the host is drained (concepts.md, Settling bound), and the session has the last
write or requires a rollback.
With --control the agent finds no snapshot.json, as if it had been killed before the snapshot was stored.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.data_support import invert_bytes
from harness.disk_support import store_unreported_snapshot
from harness.power_support import IS_CONTROL, move_to_faulty_disk

SETTLE_TIMEOUT = 60
USES_OVERWRITE = "--overwrite" in sys.argv[1:]


def check_repair():
    cluster = Cluster(1, proxy_nodes=True, proxy_store=True)
    host = cluster.hosts["host-1"]
    disk = None if USES_OVERWRITE else move_to_faulty_disk(host, mount_options="commit=300,nodioread_nolock")
    store_unreported_snapshot(cluster, b"new" * 100_000)
    if IS_CONTROL:
        next(host.data_directory.rglob("snapshot.json")).unlink()
    if USES_OVERWRITE:
        invert_bytes(next(host.data_directory.rglob("disk")), 0)
    else:
        with disk.fail_writes():
            disk.reclaim_page_cache()
        disk.reclaim_page_cache()
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready after its restart"
    start_time = time.monotonic()
    cluster.set_draining(host.name, True)
    is_drained = wait_until(lambda: cluster.is_host_drained(host.name), SETTLE_TIMEOUT)
    session = cluster.get_session("s1")
    figure = f"after {time.monotonic() - start_time:.0f} s: {session['state']}, "
    figure += f"rollback_required={session['rollback_required']}"
    check_that(is_drained, "the host is drained", figure)
    print(*[line[:260] for line in host.log_path.read_text().splitlines() if "lost pages" in line][-2:], sep="\n")
    cluster.set_draining(host.name, False)
    if not session["rollback_required"]:
        response = cluster.read_disk("s1", 3, timeout=10)
        check_that(response.body == b"new", "the last write is read", response)
    if not is_drained:
        print("checkpoint:", cluster.send_command("s1", "checkpoint", timeout=10))
        print("resume with allow_rollback:", cluster.accept_rollback("s1").json.get("rollback_count"), "rollbacks")
    return figure


run_case(check_repair)
