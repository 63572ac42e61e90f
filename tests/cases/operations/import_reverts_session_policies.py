#!/usr/bin/env python3
"""After an import, a session must not get back a weaker network or rollback policy that its client had replaced.

docs/architecture.md, R37: no VM sends against a confirmed network policy. R38: a rollback needs consent.
docs/recovery.md, "Without an archive", lists what an import can lose and what the operator must repeat, and names
neither policy.
Steps: create a session with `rollback_policy: automatic` and internet access, and take a backup. Set the policy
`manual`, and deny internet access; both get 200. Evict the session, lose the replicas and the archive, import the
backup, and accept the recovery's rollback. Then write to the session, kill its VM, and read it without
`allow_rollback`.
Expected: the session has no internet access, and the last read gets 409 `rollback_required`.
With --control the backup follows the two updates.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, send_signal
from harness.operations_support import SIZES, require_command
from harness.operator_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup


def check_policies():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    cluster.create_session("work", b"first", rollback_policy="automatic", **SIZES)
    backup_path = write_backup(cluster)
    require_command(cluster, "work", "rollback-policy", {"policy": "manual"})
    response = cluster.call_api("PUT", "sessions/work/network", {"network": {"allow_internet_access": False}})
    assert response.status == 200, f"network: {response}"
    cluster.evict_session("work")
    if IS_CONTROL:
        write_backup(cluster)
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    response = cluster.accept_rollback("work")
    assert response.status == 200, f"the recovery's rollback: {response}"
    session = response.json
    check_equal(session["network"]["allow_internet_access"], False, "allow_internet_access of the active session")
    cluster.write_disk(session, b"later")
    for pid in cluster.hosts["host-1"].list_vms():
        send_signal(pid, signal.SIGKILL)
    assert cluster.wait_for_state("work", ["idle"]), "the VM's exit is not reported"
    response = cluster.read_disk("work", 5)
    check_equal(response.json.get("code", response.body), "rollback_required", "a read after the loss of b'later'")
    return f"rollback_policy is {session['rollback_policy']}, and network is {session['network']}"


run_case(check_policies)
