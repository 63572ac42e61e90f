#!/usr/bin/env python3
"""Three of five replicas must keep serving while the other two catch up.

Promise: five replicas survive the crash of two, and "the other three serve" (docs/runbook.md, docs/architecture.md).
After a joint restart the replicas "commit nothing until each live host has answered, for at most `--suspect-timeout`"
(docs/recovery.md).
Steps: all timeouts are the defaults. Kill two followers, as the loss of a zone does, and commit 60 MB of commands.
Restart the two with their disks, behind links of 1 MB/s. Then a host that has no VM dies. For 45 s, resume an active
session of another host through the leader. Needs root, `nft` and `tc`.
Expected: no two successful resumes are more than 20 s apart.
With --control only one follower is killed and restarted.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, run_case
from harness.history_support import PartitionCluster


def limit_inbound_bandwidth(nodes):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, node in enumerate(nodes, 1):
        commands.append(f"class add dev lo parent 1: classid 1:{index} htb rate 8mbit quantum 60000")
        selector = f"match ip dport {node.port} 0xffff"
        commands.append(f"filter add dev lo parent 1: protocol ip u32 {selector} flowid 1:{index}")
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def check_majority_serves():
    cluster = PartitionCluster(5, 2)
    session = cluster.create_session("s1", b"data", memory_bytes=MIB, disk_bytes=MIB)
    leader = cluster.get_leader()
    returning = [node for node in cluster.coordinators if node is not leader][-1 if "--control" in sys.argv else -2 :]
    for node in returning:
        node.stop_process()
    # A refused create is a command too, and leaves no session.
    items = [{"id": f"c{index}", "template": "missing", "metadata": {"key": "x" * 4000}} for index in range(200)]
    for _ in range(75):
        response = cluster.call_api("POST", "batch/create-sessions", {"items": items}, coordinator=leader)
        assert response.status == 200, f"batch: {response}"
    limit_inbound_bandwidth(returning)
    time.sleep(2)
    for node in returning:
        node.start_process()
    time.sleep(2)
    cluster.hosts[cluster.get_other_host(session["host"])].crash_host()
    success_times, failure = [time.monotonic()], None
    while time.monotonic() < success_times[0] + 45:
        response = cluster.send_command("s1", "resume", {}, coordinator=leader)
        success_times += [time.monotonic()] if response.status == 200 else []
        failure = failure if response.status == 200 else response
        time.sleep(0.5)
    gap = max(
        later - earlier for earlier, later in zip(success_times, [*success_times[1:], time.monotonic()], strict=True)
    )
    print("last failure:", failure)
    print("ready replicas:", [node.wait_until_ready(0.2) for node in cluster.coordinators])
    check_that(gap < 20, "no two successful resumes are more than 20 s apart", f"{gap:.1f} s")
    return f"{len(success_times) - 1} resumes succeeded, with a gap of {gap:.1f} s"


run_case(check_majority_serves)
