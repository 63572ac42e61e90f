#!/usr/bin/env python3
"""After a restore with the right bucket, one host that is off must not cost another host's surviving VM its writes.

Steps: write "new" to a running session on host-1. Lose the replicas and host-2, and kill the agent of host-1, which
keeps its VM. Restore a backup, and start that agent after the recovery. 15 s after the store has the VM's manifest,
lose host-1 for good, and start host-2. The bucket never changes.
The recovery ends by `confirm-lost` for both hosts.
Expected: the rollback has the write, which has reached both a surviving VM and the store.
With --control host-2 starts with host-1. --shutdown sends SIGUSR1 30 s before the loss, as the service unit does.
--early loses host-1 right after the upload, before the confirmation.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case, wait_until
from harness.move_support import stop_nodes
from harness.recovery_support import start_restore, wait_for_recovery, write_backup


def check_restore():
    cluster = Cluster(2, "--suspect-timeout 3s --lease-duration 6s")
    host, other_host = cluster.hosts.values()
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    cluster.write_disk(cluster.resume_session("work", host=host.name), b"new", MIB)
    stop_nodes(cluster.nodes[1:], signal.SIGKILL)
    earlier_manifests = set(cluster.list_objects(".manifest"))

    start_restore(cluster, backup_path)
    wait_for_recovery(cluster, lost_hosts=cluster.hosts)
    for node in cluster.hosts.values() if "--control" in sys.argv else [host]:
        node.start_process()
    is_uploaded = wait_until(lambda: set(cluster.list_objects(".manifest")) - earlier_manifests, 20)
    assert is_uploaded, "host-1 has stored no manifest of the surviving VM"
    time.sleep(0 if "--early" in sys.argv else 15)
    print(cluster.get_session("work")["state"], {it: cluster.get_host(it)["state"] for it in cluster.hosts})
    if "--shutdown" in sys.argv:
        host.process.send_signal(signal.SIGUSR1)
        check_that(wait_until(lambda: not host.is_running(), 30), "the shutdown ends in 30 s")

    host.crash_host()
    if not other_host.is_running():
        other_host.start_process()
    assert other_host.wait_until_ready(), "host-2 is not ready"
    assert wait_until(lambda: cluster.get_host(host.name)["state"] == "expired", 20), "host-1 is not expired"
    assert wait_until(lambda: cluster.accept_rollback("work").status == 200, 20, 1), "the rollback has failed"
    check_equal(cluster.read_disk("work", 3, MIB).body, b"new", "the uploaded write of the surviving VM")


run_case(check_restore)
