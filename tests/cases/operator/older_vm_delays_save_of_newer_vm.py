#!/usr/bin/env python3
"""After a restore with the right bucket, a stale VM that is reported first must not delay the save of the newer VM.

Steps: evict "work" from host-1, whose agent dies before it destroys the VM. Resume on host-2, and write "new". Lose the
replicas, and kill all agents. Restore a backup. After the recovery start host-1 and then host-2, while host-3 stays
off. Reboot host-2, which keeps its disk, once it has stored a manifest, or 6 s after it is ready.
The archived log is deleted before the restore, which therefore searches the store.
Expected: the rollback has the write, which has reached a surviving VM.
With --control host-2 starts first.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.move_support import stop_nodes
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import delete_archive, leave_retired_vm, start_restore, wait_for_recovery, write_backup


def is_manifest_put(chunk):
    return chunk.startswith(b"PUT") and b".manifest" in chunk[:300]


def check_restore():
    flags = "--suspect-timeout 15s --lease-duration 18s"
    cluster = Cluster(3, flags, NO_CHECKPOINT_FLAGS, proxy_nodes=True, proxy_store=True)
    stale_host, host, _ = cluster.hosts.values()
    backup_path = write_backup(cluster)
    with cluster.exclude_host("host-2"), cluster.exclude_host("host-3"):
        cluster.create_session("work", b"old")
    leave_retired_vm(cluster, stale_host, "work")
    cluster.write_disk(cluster.resume_session("work", host=host.name), b"new")
    stop_nodes(cluster.nodes[1:], signal.SIGKILL)

    delete_archive(cluster)
    start_restore(cluster, backup_path)
    wait_for_recovery(cluster, 90)
    store_chunks = []
    host.store_proxy.request_observer = store_chunks.append
    for node in [host, stale_host] if "--control" in sys.argv else [stale_host, host]:
        node.start_process()
        assert node.wait_until_ready(), f"{node.name} is not ready"
        assert cluster.wait_for_state("work", ["evicting"], 20), cluster.get_session("work")
    print("host-2 has sent a manifest:", bool(wait_until(lambda: any(map(is_manifest_put, store_chunks)), 5)))
    time.sleep(1)
    host.crash_host()
    host.start_process()
    assert host.wait_until_ready(), "host-2 is not ready after its reboot"
    assert wait_until(lambda: cluster.accept_rollback("work").status == 200, 40, 1), "the rollback has failed"
    check_equal(cluster.read_disk("work", 3).body, b"new", "the write of the newer surviving VM")


run_case(check_restore)
