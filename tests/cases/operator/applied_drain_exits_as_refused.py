#!/usr/bin/env python3
"""`fleet drain --wait` must not exit as refused when its drain is applied and the host turns lost.

Steps: create a session, pause its host's agent, and run `fleet drain --wait`. Continue the agent after the command.
Expected: CHANGELOG.md, "A failed wait of [...] `fleet drain` exit[s] with 3 instead of 1"; 1 means "refused or could
not be sent".
With --control the agent is not paused, and the command exits with 0.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until


def check_exit_code():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    agent = cluster.hosts["host-1"].process
    cluster.create_session("work", b"data")
    if "--control" not in sys.argv:
        agent.send_signal(signal.SIGSTOP)
    result = cluster.run_cli("fleet", "drain", "host-1", "--wait")
    agent.send_signal(signal.SIGCONT)
    assert wait_until(lambda: cluster.is_host_drained("host-1"), 30), "the drain was not applied"
    check_that(result.returncode in (0, 3), "the applied drain does not exit with 1", result.stderr.strip())
    return f"exit code {result.returncode}"


run_case(check_exit_code)
