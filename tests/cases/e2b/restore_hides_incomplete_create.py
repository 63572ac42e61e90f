#!/usr/bin/env python3
"""The restore of a backup must not make the sandbox of an interrupted create look complete.

Steps: kill the adapter during a create with `envs`, while the host agent is stopped with SIGSTOP. Continue the agent;
`connect` gives 412. Write and restore a backup, and accept the session's rollback.
Expected: `connect` still fails and a search by metadata finds nothing, or the sandbox has its `envs` and `timeout`.
With --control there is no restore.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox, SandboxQuery
from harness import SHORT_LEASE_FLAGS, QemuCluster, capture_result, check_equal, run_case, start_task, wait_until
from harness.recovery_support import HostSupervisor, restore_backup, write_backup

METADATA = {"task": "deploy"}
TIMEOUT_SECONDS = 3600


def check_incomplete_sandbox():
    cluster = QemuCluster(1, coordinator_flags=SHORT_LEASE_FLAGS)
    agent = cluster.hosts["host-1"].process
    agent.send_signal(signal.SIGSTOP)
    creation = start_task(Sandbox.create, envs={"TARGET": "staging"}, timeout=TIMEOUT_SECONDS, metadata=METADATA)
    sessions = wait_until(lambda: cluster.call_api("GET", "sessions").json["sessions"], 10)
    assert sessions, "create made no session in 10 s"
    session_id = sessions[0]["id"]
    cluster.adapter.stop_process()
    agent.send_signal(signal.SIGCONT)
    assert isinstance(creation.result(60), Exception), "the create succeeded"
    cluster.adapter.start_process()
    cluster.resume_session(session_id)

    def is_connect_refused():
        return "has not finished" in str(capture_result(Sandbox.connect, session_id))

    assert wait_until(is_connect_refused, 20), "the sandbox is not incomplete before the restore"
    if "--control" not in sys.argv:
        HostSupervisor(cluster)
        restore_backup(cluster, write_backup(cluster))
        assert wait_until(lambda: cluster.accept_rollback(session_id).status == 200, 40, 1), "the rollback failed"
    if is_connect_refused():
        check_equal(Sandbox.list(query=SandboxQuery(metadata=METADATA)).next_items(), [], "search by metadata")
        return "connect is refused"
    sandbox = Sandbox.connect(session_id)
    check_equal(sandbox.commands.run("echo $TARGET").stdout, "staging\n", "envs")
    check_equal(cluster.get_session(session_id)["idle_timeout_seconds"], TIMEOUT_SECONDS, "timeout")
    return f"connect succeeds, and list shows {[item.metadata for item in Sandbox.list().next_items()]}"


run_case(check_incomplete_sandbox)
