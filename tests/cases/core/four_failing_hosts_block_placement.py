#!/usr/bin/env python3
"""Four hosts that fail every restore must not keep all creates off a healthy host that has room.

Needs root for mounts.
Steps: start five hosts, evict a session, and create two on host-5. Make the VM directories of host-1 to host-4
read-only, as a failed disk or a bad rollout does. Create ten sessions, each with up to three immediate attempts.
Expected: each session is created on host-5 (architecture.md, R26).
With --control only host-1 to host-3 are read-only.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.leads_support import IS_CONTROL

SESSION_COUNT, ATTEMPT_COUNT = 10, 3


def check_placement():
    cluster = Cluster(5, disk_sizes={"host-1": "1G"})  # disk_sizes enters a mount namespace.
    failing_names = [f"host-{index}" for index in range(1, 5)]
    with cluster.exclude_host("host-5"):
        cluster.create_idle_session("idle", b"data")
    for name in failing_names:
        cluster.set_draining(name, True)
    for index in range(2):
        cluster.create_session(f"resident-{index}", b"data")
    for name in failing_names:
        cluster.set_draining(name, False)
    for name in failing_names[: 3 if IS_CONTROL else 4]:
        path = cluster.hosts[name].data_directory / "vms"
        path.mkdir(exist_ok=True)
        subprocess.run(["mount", "--bind", "-o", "ro", path, path], check=True)

    created_count = 0
    for index in range(SESSION_COUNT):
        for _ in range(ATTEMPT_COUNT):
            response = cluster.call_api("POST", "sessions", {"id": f"s{index}"})
            if response.status in (200, 201):
                created_count += 1
                break
            last_failure = response
    if created_count < SESSION_COUNT:
        print(f"the last failure: {last_failure}")
    print({name: cluster.get_host(name).get("health") for name in cluster.hosts})
    response = cluster.send_command("idle", "resume", {})
    print(f"the resume of an idle session: {response.status}")
    check_equal(created_count, SESSION_COUNT, "created sessions")
    return f"{created_count} of {SESSION_COUNT} sessions were created"


run_case(check_placement, host_options=["no_peer_reads"])
