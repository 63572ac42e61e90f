#!/usr/bin/env python3
"""After a restore, a resume must not give up a surviving VM that its `ready` host has found but cannot freeze yet.

Steps: checkpoint `old`, write `new`, and take a backup. Pause the VM's process. Restart the agents, restore
the backup, and check that every host is `ready`. Resume with `allow_rollback`, and continue the VM 5 s later.
Expected (recovery.md: a restore recovers "every write that reached the store or a surviving VM"): the resume waits or
is refused, and the session then has `new`.
Options: --full-disk uses a lazy Linux guest that is blocked on a full host disk, and frees the space instead.
--control ends the fault before the restore.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import (
    SHORT_LEASE_FLAGS,
    Cluster,
    QemuCluster,
    check_equal,
    get_stdout,
    run_case,
    send_signal,
    start_task,
    wait_until,
)
from harness.data_support import fill_disk
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import HostSupervisor, restore_backup, stop_witnesses, write_backup

OPTIONS = {"coordinator_flags": SHORT_LEASE_FLAGS, "host_flags": f"{NO_CHECKPOINT_FLAGS} --cache-size 0B"}


def start_paused_vm():
    """Return the cluster, the session id, a function that ends the fault, and one that reads the marker."""
    cluster = Cluster(2, **OPTIONS)
    session = cluster.create_session("s1", b"old")
    cluster.checkpoint_session("s1")
    cluster.write_disk(session, b"new")
    (pid,) = cluster.hosts[session["host"]].list_vms()
    send_signal(pid, signal.SIGSTOP)
    return cluster, "s1", lambda: send_signal(pid, signal.SIGCONT), lambda: cluster.read_disk("s1", 3).body.decode()


def start_guest_on_full_disk():
    """Like start_paused_vm."""
    from e2b import Sandbox

    cluster = QemuCluster(2, disk_sizes={"host-1": "1200M"}, **OPTIONS)
    with cluster.exclude_host("host-2"):
        sandbox = Sandbox.create(timeout=600)
    sandbox.commands.run("printf old > marker && sync")
    cluster.checkpoint_session(sandbox.sandbox_id)
    sandbox.commands.run("printf new > marker && sync")
    sandbox.commands.run("setsid sh -c 'sleep 3; head -c 32M /dev/urandom > /dev/shm/data' >/dev/null 2>&1 &")
    filler_path = fill_disk(cluster.hosts["host-1"])
    time.sleep(6)
    return cluster, sandbox.sandbox_id, filler_path.unlink, lambda: get_stdout(sandbox, "cat marker")


def check_blocked_vm():
    cluster, session_id, end_fault, read_marker = (
        start_guest_on_full_disk() if "--full-disk" in sys.argv else start_paused_vm()
    )
    HostSupervisor(cluster)
    backup_path = write_backup(cluster)
    if "--control" in sys.argv:
        end_fault()
    stop_witnesses(cluster)
    restore_backup(cluster, backup_path)
    time.sleep(3)
    print("hosts:", [(host["state"], host["vm_count"]) for host in cluster.call_api("GET", "hosts").json["hosts"]])
    print("fleet verify:", cluster.verify_fleet().stdout.strip())
    resume_task = start_task(cluster.accept_rollback, session_id)
    time.sleep(5)
    if "--control" not in sys.argv:
        end_fault()
    response = resume_task.result()
    if response.status != 200:
        assert wait_until(lambda: cluster.accept_rollback(session_id).status == 200, 60), f"no resume after {response}"
    marker = read_marker()
    check_equal(marker, "new", "the surviving VM's acknowledged write")
    return f"the first resume gave {response.status} after {response.elapsed:.1f} s, and the session has {marker!r}"


run_case(check_blocked_vm, timeout=300)
