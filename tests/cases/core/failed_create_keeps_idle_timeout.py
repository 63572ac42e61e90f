#!/usr/bin/env python3
"""A new session must not inherit the idle timeout of a failed create with the same id.

Steps: pause the only host's agent, and create a session. While it is `resuming`, set its idle timeout to 2 s. The
create fails with 503, and the id gives 404. Continue the agent, and create the id with another body.
Expected: the new session has no idle timeout of its own, and is still `active` after 6 s.
With --control no idle timeout is set.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case, start_task, wait_until


def check_create_after_failed_create():
    cluster = Cluster(1, "--suspect-timeout 3s")
    host = cluster.hosts["host-1"]
    host.process.send_signal(signal.SIGSTOP)
    create = start_task(cluster.call_api, "POST", "sessions", {"id": "s1", "metadata": {"owner": "first"}})
    assert cluster.wait_for_state("s1", ["resuming"], 2), "the create did not start"
    if "--control" not in sys.argv:
        assert cluster.send_command("s1", "idle-timeout", {"seconds": 2}).status == 200, "idle-timeout failed"
    assert create.result().status == 503 and cluster.call_api("GET", "sessions/s1").status == 404, (
        f"create: {create.result()}"
    )
    host.process.send_signal(signal.SIGCONT)
    assert wait_until(lambda: cluster.get_host(host.name)["state"] == "ready", 20), "host-1 did not return"
    session = cluster.create_session("s1", memory_bytes=MIB, disk_bytes=MIB, metadata={"owner": "second"})
    check_equal(session["idle_timeout_seconds"], None, "idle_timeout_seconds of the new session")
    check_that(not cluster.wait_for_state("s1", ["evicting", "idle"], 6), "the new session is still active after 6 s")
    return f"idle_timeout_seconds={session['idle_timeout_seconds']} state={cluster.get_session('s1')['state']}"


run_case(check_create_after_failed_create)
