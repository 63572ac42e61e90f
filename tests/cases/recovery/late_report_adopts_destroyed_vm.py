#!/usr/bin/env python3
"""A late duplicate of a host's report must not make a restored session adopt a VM that is already destroyed.

Steps: write to s1 and restore a backup. From just before the adoption phase, hold the host's messages to all replicas
for 1.5 s, so that it hedges its report, and those to two replicas until the VM has been adopted, saved and destroyed.
Wait for 35 s without a fault. Resume s1 with allow_rollback and read it, and drain the host.
The archived log is deleted before the restore, which therefore searches the store.
Expected: s1 is `idle` (concepts.md: settling bound; architecture.md: no message needs to arrive once or in order),
the resume and the read succeed, and the drain ends.
With --control all three links are released together.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.leads_support import IS_CONTROL, has_replica_logged
from harness.recovery_support import HostSupervisor, delete_archive, start_restore, wait_for_recovery, write_backup


def check_late_report():
    cluster = Cluster(2, "--suspect-timeout 10s --lease-duration 12s --host-lost-timeout 20s", proxy_nodes=True)
    HostSupervisor(cluster)
    host = cluster.hosts[cluster.create_session("s1", b"data")["host"]]
    backup_path = write_backup(cluster)
    delete_archive(cluster)
    start_restore(cluster, backup_path)

    assert wait_until(lambda: has_replica_logged(cluster, b"Reconciling"), 30, 0.01), (
        "no replica logged the first phase"
    )
    time.sleep(11.5)
    assert host.log_path.read_text().count("host registered") > 1, "the agent has not registered again after 11.5 s"
    links = [proxy for proxy in host.proxies if proxy.source is host]
    releases = [threading.Event() for _ in links]
    for proxy, release in zip(links, releases, strict=False):
        proxy.request_observer = lambda _chunk, release=release: release.wait(30)
    start_time = time.monotonic()
    assert wait_until(lambda: has_replica_logged(cluster, b"Adopting"), 30, 0.01), (
        "no replica logged the adoption phase"
    )
    time.sleep(0.5)
    for release in releases if IS_CONTROL else releases[:1]:
        release.set()
    assert wait_until(lambda: not host.list_vms(), 30), "the VM is not destroyed after 30 s"
    time.sleep(1.5)
    for release in releases:
        release.set()
    print(f"the last messages were held for {time.monotonic() - start_time:.1f} s")
    wait_for_recovery(cluster)
    time.sleep(35)

    state = cluster.get_session("s1")["state"]
    check_equal(state, "idle", "state 35 s after the last fault")
    resume = cluster.accept_rollback("s1")
    response = cluster.read_disk("s1", 4)
    check_equal(response.body, b"data", "read after the resume")
    drain = cluster.run_cli("fleet", "drain", host.name, "--wait", "--timeout", "30s")
    check_equal(drain.returncode, 0, "exit code of the drain")
    return f"{state}; resume {resume.status}; read {response.status}; the drain exited with {drain.returncode}"


run_case(check_late_report, timeout=240, host_options=["evict_on_drain", "no_peer_reads"])
