#!/usr/bin/env python3
"""One replica that belongs to no cluster of the hosts must not stop the agents while the other two have a quorum.

Steps: replace replica 1 as runbook.md describes, with the same --id and an empty --data-dir, but with only its own
URL in --coordinators. It initializes a cluster of its own. Restart each agent that exits, as the unit does, for 20 s.
--lease-duration is 6 s. --control gives the replacement the full list.
Expected: no agent exits, and all sessions stay `active` on replica 2.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.operator_support import IS_CONTROL


def check_agents():
    cluster = Cluster(4, coordinator_flags=SHORT_LEASE_FLAGS)
    session_ids = [f"s{index}" for index in range(8)]
    for session_id in session_ids:
        cluster.create_session(session_id, b"new")
    replica, peer = cluster.coordinators[:2]
    replica.stop_process(signal.SIGTERM)
    replica.erase_data()
    if not IS_CONTROL:
        replica.set_flag("--coordinators", replica.url)
    replica.start_process()
    exited_hosts = []
    for _ in range(20):
        time.sleep(1)
        for host in cluster.hosts.values():
            if not host.is_running():
                exited_hosts.append(host.name)
                print(f"{host.name}: {host.log_path.read_text().splitlines()[-1]}")
                host.start_process()

    def list_items(name, node):
        return cluster.call_api("GET", name, coordinator=node).json.get(name, [])

    print(f"hosts of replica 1: {[(host['id'], host['state']) for host in list_items('hosts', replica)]}")
    print(f"hosts of replica 2: {[(host['id'], host['state']) for host in list_items('hosts', peer)]}")
    states = [session["state"] for session in list_items("sessions", peer)]
    check_equal(exited_hosts, [], "agents that exited")
    check_equal(states, ["active"] * len(session_ids), "states of the sessions")
    inactive_count = len(states) - states.count("active")
    return f"{len(set(exited_hosts))} of 4 agents exited, {inactive_count} of 8 sessions are not active"


run_case(check_agents)
