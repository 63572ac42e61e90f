#!/usr/bin/env python3
"""A host must not read `drained`, or log "all VMs are saved", while it has the only copy of a write.

Steps: write to a session, checkpoint it, take a backup and write again. All three replicas lose their directories, and
their supervisor restarts them without --restore, so they initialize another cluster. The agents register with that and
keep the VM frozen. Drain its host with --wait, or with --shutdown send SIGUSR1 to the agent. If that reports success,
the machine reboots. Then restore the backup, and accept the rollback.
Expected: the drain does not end while the VM is unsaved, and the session has the second write.
With --control the replicas keep their directories at the first restart.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.operator_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, restore_backup, wait_for_recovery, write_backup


def check_drain():
    cluster = Cluster(2, SHORT_LEASE_FLAGS, "--checkpoint-idle-delay 0s")
    supervisor = HostSupervisor(cluster)
    session = cluster.create_session("work", b"old")
    cluster.checkpoint_session("work")
    backup_path, host = write_backup(cluster), cluster.hosts[session["host"]]
    cluster.write_disk(session, b"new")
    for node in cluster.coordinators:
        node.stop_process()
    for node in cluster.coordinators:
        if not IS_CONTROL:
            node.erase_data()
        node.start_process()
    wait_for_recovery(cluster)
    assert wait_until(lambda: cluster.get_host(host.name).get("state") == "ready", 40), "the host is not ready"
    time.sleep(2)
    status_code = cluster.run_cli("fleet", "status").returncode
    supervisor.excluded.add(host.name)
    if "--shutdown" in sys.argv:
        host.process.send_signal(signal.SIGUSR1)
        is_finished = bool(wait_until(lambda: "all VMs are saved" in host.log_path.read_text(), 20))
    else:
        is_finished = cluster.run_cli("fleet", "drain", host.name, "--wait", "--timeout", "20s").returncode == 0
    if is_finished:
        host.crash_host()
    supervisor.excluded.clear()
    restore_backup(cluster, backup_path, cluster.hosts)
    assert wait_until(lambda: cluster.accept_rollback("work").status == 200, 30), "the rollback is refused"
    data = cluster.read_disk("work", 3).body
    check_equal(data, b"new", "the acknowledged write")
    return f"fleet status exits with {status_code}; is_finished={is_finished}; the session has {data}"


run_case(check_drain)
