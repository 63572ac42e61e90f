#!/usr/bin/env python3
"""A host's shutdown during a restore from a backup must save its VMs.

Steps: create a session, write "old", checkpoint it and write "new". Restore a backup as docs/recovery.md says. While
the recovery waits for the old leases, send SIGUSR1 to the agent, as the shipped unit does at a shutdown. When the agent
has exited, kill its VMs, as the shutdown does. Resume the session with allow_rollback on the other host.
Expected: "the agent exits once every VM is saved" (docs/deploy.md), so the session has "new".
With --control the signal is sent after the recovery has ended.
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

    start_restore(cluster, backup_path)
    assert wait_until(lambda: host.log_path.read_text().count("host registered") == 2, 15), "no new registration"
    if "--control" in sys.argv:
        wait_for_recovery(cluster)
    supervisor.excluded.add(host.name)
    time.sleep(1)
    start_time = time.monotonic()
    host.process.send_signal(signal.SIGUSR1)
    exit_code = host.process.wait(60)
    duration, vm_count = time.monotonic() - start_time, len(host.list_vms())
    print(*host.log_path.read_text().splitlines()[-2:], sep="\n")
    check_equal(vm_count, 0, "the VMs that are left when the agent exits")
    host.crash_host()

    wait_for_recovery(cluster)
    assert wait_until(lambda: cluster.accept_rollback("work").status == 200, 30), "the resume failed"
    data = cluster.read_disk("work", 3).body
    check_equal(data, b"new", "the last acknowledged write")
    return f"the agent exited with {exit_code} after {duration:.1f} s and left {vm_count} VMs; the session has {data}"


run_case(check_shutdown, host_options=["evict_on_drain", "no_peer_reads"])
