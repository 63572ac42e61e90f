#!/usr/bin/env python3
"""Step 3 of the changelog's upgrade allows --host-lost-timeout between the starts of the coordinators and the agents.

Needs RELEASED_PROGRAM, the binary of 9804ebf or 0dd6cdd.
Steps: with that binary, write to a saved and to an unsaved session, and delete a third. Upgrade, and start the agent
four leases after the coordinators.
Expected: no rollback is offered meanwhile, both sessions have their writes, and the deleted one has no metadata.
With --control the agent starts at once.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.operator_support import IS_CONTROL, install_binary
from harness.upgrade_support import replace_nodes, stage_binary


def check_late_agent():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1, "--suspect-timeout 3s --lease-duration 10s --host-lost-timeout 5m")
    host = cluster.hosts["host-1"]
    cluster.create_idle_session("saved", b"old")
    cluster.write_disk(cluster.resume_session("saved"), b"new")
    cluster.create_session("unsaved", b"new")
    cluster.create_idle_session("deleted", b"old", metadata={"owner": "alice"})
    assert cluster.call_api("DELETE", "sessions/deleted").status == 204, "the delete failed"
    stage_binary(cluster)
    host.stop_process(signal.SIGTERM)
    replace_nodes(cluster, cluster.coordinators)

    def is_rollback_offered():
        code = cluster.send_command("saved", "resume", {}, timeout=3).json.get("code")
        return code == "rollback_required" or cluster.get_session("saved").get("rollback_required")

    check_equal(wait_until(is_rollback_offered, 0 if IS_CONTROL else 40, 0.5), None, "the offer of a rollback")
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready"
    for session_id in ("saved", "unsaved"):
        check_equal(cluster.read_disk(session_id, 3).body, b"new", f"the data of {session_id}")
    check_equal(cluster.get_session("deleted")["metadata"], {}, "the metadata of the deleted session")


run_case(check_late_agent)
