#!/usr/bin/env python3
"""A growth to five replicas under capacity pressure must lose no write, and must not interrupt a VM in use.

Steps: three clients create and write sessions on hosts with nine slots, and one guest gets a request every 100 ms.
Follow runbook.md, "Growing to five replicas": undo it after two restarts, and then complete it. Three times, kill
the leader and another replica, and erase the leader's disk. Read every session.
Expected: creates succeed while two replicas are down, no guest request is refused, and every write is read.
"""

import itertools
import random
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, map_concurrently, run_case, start_task, wait_until
from harness.cluster import Node


def restart_replicas(replicas: list[Node], members: list[Node]) -> None:
    for node in replicas:
        node.stop_process(random.choice((signal.SIGTERM, signal.SIGKILL)))
        node.set_flag("--coordinators", ",".join(it.url for it in members))
        node.start_process()
        time.sleep(random.uniform(0, 3))


def check_ready(cluster: Cluster, stage: str) -> None:
    check_that(all(node.wait_until_ready(60) for node in cluster.coordinators), f"all replicas are ready {stage}")


def start_new_replicas(cluster: Cluster) -> list[Node]:
    """Perform the first two steps, and return all five replicas."""
    members = [*cluster.coordinators, *(Node(cluster.directory, f"coordinator-{number}") for number in (4, 5))]
    restart_replicas(list(cluster.hosts.values()), members)
    for number, node in enumerate(members[3:], 4):
        node.arguments = list(members[0].arguments)
        node.set_flag("--id", number)
        node.set_flag("--coordinators", ",".join(it.url for it in members))
        node.set_flag("--listen", f"127.0.0.1:{node.port}")
        node.set_flag("--data-dir", node.data_directory)
        node.start_process()
    assert all(host.wait_until_ready() for host in cluster.hosts.values()), "a host is not ready with five URLs"
    return members


def check_growth() -> str:
    cluster = Cluster(3, "--pressure-idle-time 3s", "--max-vms 3")
    members, stop_event = start_new_replicas(cluster), threading.Event()
    busy_session, written_ids, statuses = cluster.create_session("busy"), [], set()

    def use_guest() -> None:
        while not stop_event.wait(0.1):
            statuses.add(cluster.call_guest(busy_session, "GET", "status").status)

    def create_sessions(prefix: str) -> None:
        for index in itertools.takewhile(lambda _: not stop_event.wait(0.2), itertools.count()):
            body = {"id": f"{prefix}{index}", "memory_bytes": MIB, "disk_bytes": MIB}
            session = cluster.call_api("POST", "sessions", body, 5, random.choice(cluster.coordinators)).json
            if session.get("binding"):
                response = cluster.call_guest(session, "PUT", "disk?offset=0", session["id"].encode())
                written_ids.extend([session["id"]] * (response.status == 200))

    def has_write(session_id: str) -> bool:
        response = wait_until(lambda: (it := cluster.read_disk(session_id, len(session_id))).status == 200 and it, 120)
        return bool(response) and response.body == session_id.encode()

    tasks = [start_task(use_guest), *(start_task(create_sessions, prefix) for prefix in "abc")]
    restart_replicas(members[:2], members)
    restart_replicas(members[:2], members[:3])
    check_ready(cluster, "after the undo")
    restart_replicas(random.sample(members[:3], 3), members)
    cluster.coordinators = members
    check_ready(cluster, "after the growth")
    for _ in range(3):
        leader = cluster.get_leader()
        stopped_replicas = [leader, random.choice([it for it in members if it is not leader])]
        for node in stopped_replicas:
            node.stop_process()
        min_count = len(written_ids) + 5
        check_that(wait_until(lambda it=min_count: len(written_ids) >= it, 60), "creates succeed with three replicas")
        leader.erase_data()
        for node in stopped_replicas:
            node.start_process()
        check_ready(cluster, "after the outage")
    stop_event.set()
    check_equal([task.result() for task in tasks], [None] * 4, "errors of the clients")
    check_equal(statuses, {200}, "statuses of the guest in use")
    check_equal(map_concurrently(has_write, written_ids), [True] * len(written_ids), "sessions with their write")
    return f"{len(written_ids)} sessions"


run_case(check_growth, 500)
