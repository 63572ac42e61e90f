#!/usr/bin/env python3
"""VMs on hosts that never return must not keep a session's later restores from moving.

Steps: 16 times, register a new host, kill its agent, pin a resume of one idle session to it, and drain it, which
retires the starting VM. None of those hosts returns. Then pause the agent of the least loaded live host, and resume.
Expected: the restore moves to the other live host, and the resume succeeds in under 4 s; --suspect-timeout is 10 s.
--control retires two VMs.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task

IS_CONTROL = "--control" in sys.argv


def retire_vm(cluster, node, name):
    """Run `node` as the new host `name`, and leave a retired VM of the session on it."""
    cluster.hosts[name] = node
    cluster.write_host_tokens()
    node.erase_data()
    node.set_flag("--id", name)
    node.set_flag("--host-token-file", cluster.get_token_path(name))
    node.start_process()
    assert node.wait_until_ready(), f"{name} is not ready"
    node.stop_process()
    resume_task = start_task(cluster.send_command, "s", "resume", {"host": name})
    assert cluster.wait_for_state("s", ["resuming"], 10), f"no restore on {name}: {resume_task.result()}"
    cluster.set_draining(name, True)
    assert resume_task.result().status == 503, f"the resume on {name}: {resume_task.result()}"
    del cluster.hosts[name]


def check_restore_move():
    cluster = Cluster(3)
    cluster.set_draining("host-3", True)
    with cluster.exclude_host("host-2"):
        cluster.create_idle_session("s", b"data")
        for index in range(12):
            cluster.create_session(f"active-{index}")
    spare_node = cluster.hosts.pop("host-3")
    spare_node.stop_process()
    for index in range(2 if IS_CONTROL else 16):
        retire_vm(cluster, spare_node, f"absent-{index}")
    # A host's cache would attract the restore.
    cluster.resume_session("s", host="host-2")
    cluster.evict_session("s")
    cluster.hosts["host-2"].process.send_signal(signal.SIGSTOP)
    response = cluster.send_command("s", "resume", {})
    check_that(response.status == 200 and response.elapsed < 4, "the resume succeeds in under 4 s", response)
    hosts = [event["host"] for event in cluster.call_api("GET", "sessions/s/history").json["events"]]
    assert "host-2" in hosts[-4:], f"the restore did not start on the paused host: {hosts[-4:]}"
    return f"status {response.status} after {response.elapsed:.1f} s"


run_case(check_restore_move)
