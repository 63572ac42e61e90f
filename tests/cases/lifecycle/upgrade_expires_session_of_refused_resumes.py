#!/usr/bin/env python3
"""The switch of the rules must not end the retention of a session whose client keeps trying to resume it.

Promise: "A resume [...] restarts that time" (docs/api.md, Expiry), also one that is refused for lack of capacity (R42).
Needs RELEASED_PROGRAM, the binary of 0cb8704b.
Steps: with the former release, give an idle session a retention of 15 s. Upgrade the coordinators, and drain the only
host, as `fleet roll` does. From before `expires_at` on, the client sends a resume every 4 s, and gets 503
`no_capacity`. After 20 s upgrade the agent, and undrain it 2 s after the switch.
Expected: the client's next resume returns 200.
With --control every node runs this release from the start.
"""

import os
import signal
import sys
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, start_task, wait_until
from harness import cluster as cluster_module
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL
from harness.runner import BINARY

RETENTION_SECONDS, RETRY_INTERVAL_SECONDS = 15, 4


def restart_node(node):
    node.stop_process(signal.SIGTERM)
    node.start_process()
    assert node.wait_until_ready(60), f"{node.name} is not ready after its restart"


def repeat_resume(cluster):
    """Return the status of each resume, up to the first that is not 503."""
    statuses = [cluster.send_command("s1", "resume", {}).status]
    while statuses[-1] == 503:
        time.sleep(RETRY_INTERVAL_SECONDS)
        statuses.append(cluster.send_command("s1", "resume", {}).status)
    return statuses


def check_refused_resumes():
    cluster_module.BINARY = BINARY if IS_CONTROL else Path(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1)
    cluster.create_idle_session("s1", b"acknowledged and saved", **SIZES)
    require_command(cluster, "s1", "expiry", {"expiry": {"retention_seconds": RETENTION_SECONDS}})
    expires_at = wait_until(lambda: cluster.get_session("s1")["expires_at"], 5)
    cluster_module.BINARY = BINARY
    for node in cluster.coordinators:
        restart_node(node)
    cluster.set_draining("host-1", True)
    remaining_seconds = datetime.fromisoformat(expires_at).timestamp() - time.time()
    assert remaining_seconds > 2, f"expires_at is only {remaining_seconds:.1f} s after the first resume"
    resumes = start_task(repeat_resume, cluster)
    time.sleep(5 * RETRY_INTERVAL_SECONDS + 0.2)
    assert not resumes.done(), f"the resumes have ended before the switch: {resumes.result()}"
    restart_node(cluster.hosts["host-1"])
    logs = [node.log_path for node in cluster.coordinators]
    has_switched = IS_CONTROL or wait_until(lambda: any("upgraded version=6" in it.read_text() for it in logs), 30)
    assert has_switched, "no switch after 30 s"
    time.sleep(2)
    cluster.set_draining("host-1", False)
    statuses = resumes.result(30)
    check_equal(statuses[-1], 200, "the first resume that is not refused with 503")
    return f"statuses={statuses} state={get_state(cluster, 's1')}"


run_case(check_refused_resumes)
