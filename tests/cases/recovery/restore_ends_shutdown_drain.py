#!/usr/bin/env python3
"""A restore from a backup must not end a host's shutdown before its VMs are saved.

Steps: create a session, write "old", checkpoint it, take a backup and write "new". Stop the coordinators, and send
SIGUSR1 to the agent, as the shipped unit does at a shutdown. 3 s later restore the backup as docs/recovery.md says.
When the agent has exited, kill its VMs, as the shutdown does. Resume the session with allow_rollback.
Expected: "the agent exits once every VM is saved [...] as during a restore from a backup" (docs/deploy.md), so the
session has "new".
With --control the coordinators are restarted with their data instead.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.recovery_support import HostSupervisor, start_restore, wait_for_recovery, write_backup


def check_shutdown():
    cluster = Cluster(2, "--suspect-timeout 3s --lease-duration 15s --host-lost-timeout 30s")
    supervisor = HostSupervisor(cluster)
    session = cluster.create_session("work", b"old")
    host = cluster.hosts[session["host"]]
    cluster.checkpoint_session("work")
    backup_path = write_backup(cluster)
    cluster.write_disk(session, b"new")

    supervisor.excluded.add(host.name)
    for node in cluster.coordinators:
        node.stop_process()
    host.process.send_signal(signal.SIGUSR1)
    time.sleep(3)
    assert host.is_running(), "the agent did not wait for the coordinators"
    if "--control" in sys.argv:
        for node in cluster.coordinators:
            node.start_process()
    else:
        start_restore(cluster, backup_path)
    exit_code = host.process.wait(90)
    vm_count = len(host.list_vms())
    print(*host.log_path.read_text().splitlines()[-2:], sep="\n")
    check_equal(vm_count, 0, "the VMs that are left when the agent exits")
    host.crash_host()

    wait_for_recovery(cluster)
    assert wait_until(lambda: cluster.accept_rollback("work").status == 200, 30), "the resume failed"
    data = cluster.read_disk("work", 3).body
    check_equal(data, b"new", "the last acknowledged write")
    return f"the agent exited with {exit_code} and left {vm_count} VMs; the session has {data}"


run_case(check_shutdown)
