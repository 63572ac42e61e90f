#!/usr/bin/env python3
"""A network outage during a restore's last step must not admit clients before the hosts have reported their VMs.

Steps: on each of 4 hosts, checkpoint a session with `old` and write `new`. Restore a backup. When the leader logs the
last phase, drop all packets between nodes for 7 s, longer than --suspect-timeout. Follow recovery.md: wait for
/readyz, check that every host is `ready`, and resume each session without a rollback. Needs root and /dev/net/tun.
Expected: every session has `new`.
With --control no packet is dropped. With --import the archived log is deleted before each restore, the outage begins
with the adoption phase, and each resume has allow_rollback.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, map_concurrently, run_case, send_request, wait_until
from harness.leads_support import IS_CONTROL
from harness.lifecycle_support import PacketLinkCluster
from harness.recovery_support import HostSupervisor, delete_archive, start_restore, write_backup

HOST_COUNT, MAX_ROUND_COUNT = 4, 4
IS_IMPORT = "--import" in sys.argv
LAST_PHASE = b"Adopting" if IS_IMPORT else b"Reconnecting"


def run_round(cluster, prefix):
    """Return the number of sessions that lost their write."""
    ids = [f"{prefix}-{name}" for name in cluster.hosts]
    for session_id, name in zip(ids, cluster.hosts, strict=False):
        cluster.create_idle_session(session_id, b"old")
        cluster.write_disk(cluster.resume_session(session_id, host=name), b"new")
    backup_path = write_backup(cluster)
    log_offsets = {node: node.log_path.stat().st_size for node in cluster.coordinators}
    if IS_IMPORT:
        delete_archive(cluster)
    start_restore(cluster, backup_path)

    def is_in_last_phase():
        return any(LAST_PHASE in node.log_path.read_bytes()[offset:] for node, offset in log_offsets.items())

    assert wait_until(is_in_last_phase, 60, 0.002), "no replica logged the last phase"
    links = [cluster.get_link_address(source, target) for source in (None, *cluster.nodes) for target in cluster.nodes]
    cluster.set_blocked(links, not IS_CONTROL)
    time.sleep(0 if IS_CONTROL else 7)
    cluster.set_blocked(links, False)

    def find_ready_replica():
        return next((it for it in cluster.coordinators if send_request(it.port, "GET", "/readyz").status == 200), None)

    def are_hosts_ready():
        hosts = cluster.call_api("GET", "hosts", coordinator=node).json.get("hosts", [])
        return [host["state"] for host in hosts] == ["ready"] * HOST_COUNT

    def resume_and_read(session_id):
        for _ in range(20):
            body = {}
            if IS_IMPORT:
                session = cluster.call_api("GET", f"sessions/{session_id}", coordinator=node).json
                body = {"allow_rollback": True, "epoch": session.get("epoch")}
            response = cluster.send_command(session_id, "resume", body, coordinator=node)
            if response.status == 200:
                return cluster.read_disk(session_id, 3).body
            print(f"resume of {session_id}: {response}")
            time.sleep(0.1)

    node = wait_until(find_ready_replica, 60, 0.01)
    assert node and wait_until(are_hosts_ready, 30, 0.01), "the cluster is not ready"
    contents = map_concurrently(resume_and_read, ids)
    print(f"{prefix}: {contents}")
    assert set(contents) <= {b"old", b"new"}, f"a resume or read failed: {contents}"
    for session_id in ids:
        cluster.call_api("DELETE", f"sessions/{session_id}")
    return contents.count(b"old")


def check_adoption():
    cluster = PacketLinkCluster(HOST_COUNT, "--suspect-timeout 5s --lease-duration 15s")
    HostSupervisor(cluster)
    for index in range(1, MAX_ROUND_COUNT + 1):
        if lost_count := run_round(cluster, f"round-{index}"):
            break
    check_that(lost_count == 0, "every surviving VM is adopted")
    return f"{lost_count} of {HOST_COUNT} sessions lost a write in round {index}"


run_case(check_adoption, timeout=240)
