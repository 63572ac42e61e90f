#!/usr/bin/env python3
"""A session's `expiry` must delete it, also in a cluster that was once recovered without its archive.

docs/api.md, "Expiry": `delete_on_timeout` deletes a session within a second after its idle timeout has evicted it, and
`retention_seconds` once it has been `idle` for that long. A recovery only restarts that time.
Steps: take a backup, lose the replicas and the archive, and import the backup. After the recovery, create two new
sessions: one with `retention_seconds` 1, which is then evicted, and one with `delete_on_timeout` and an idle timeout of
1 s.
Expected: both are deleted within 30 s.
With --upgrade, RELEASED_PROGRAM (the binary of e5be025f) restores a backup, and is then upgraded as the changelog says.
The present binary performs no recovery then.
With --sealed the replicas are lost between `fleet store seal` and `open`, and recover with --abandon-timeline.
With --control the archive is kept, so the recovery replays it; with --upgrade, the release restores nothing.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.move_support import get_timeline, run_store_command
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL, install_binary
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, start_restore, write_backup
from harness.upgrade_support import replace_nodes, stage_binary


def start_recovered_cluster():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    cluster.create_idle_session("earlier", b"data", **SIZES)
    backup_path = write_backup(cluster)
    if "--sealed" in sys.argv:
        run_store_command(cluster, "seal")
        for node in cluster.coordinators:
            node.arguments += ["--abandon-timeline", get_timeline(cluster)]
    elif not IS_CONTROL:
        delete_archive(cluster)
    restore_backup(cluster, backup_path)
    return cluster


def start_upgraded_cluster():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    supervisor = HostSupervisor(cluster)
    cluster.create_idle_session("earlier", b"data", **SIZES)
    if not IS_CONTROL:
        start_restore(cluster, write_backup(cluster))
        assert all(node.wait_until_ready(60) for node in cluster.coordinators), "the release's restore has not ended"
        assert wait_until(lambda: cluster.accept_rollback("earlier").status == 200, 30), "the rollback is refused"
    stage_binary(cluster)
    supervisor.excluded.add("host-1")
    replace_nodes(cluster, cluster.nodes[1:])
    return cluster


def check_expiry():
    cluster = start_upgraded_cluster() if "--upgrade" in sys.argv else start_recovered_cluster()
    cluster.create_idle_session("retained", b"data", **SIZES)
    require_command(cluster, "retained", "expiry", {"expiry": {"retention_seconds": 1}})
    cluster.create_session("timed", b"data", **SIZES)
    require_command(cluster, "timed", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "timed", "idle-timeout", {"seconds": 1})
    session_ids = ("retained", "timed")
    wait_until(lambda: all(cluster.get_session(it)["state"] == "dead" for it in session_ids), 30)
    for session_id in session_ids:
        assert not cluster.get_session(session_id)["rollback_required"], f"{session_id} requires a rollback"
        check_equal(get_state(cluster, session_id), "deleted", f"{session_id} within 30 s")
    print("fleet status exits with", cluster.run_cli("fleet", "status").returncode)


run_case(check_expiry)
