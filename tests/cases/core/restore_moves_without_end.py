#!/usr/bin/env python3
"""A restore that fills its host's link must end, although its own downloads delay the leader's probes of that host.

Steps: give each of 12 hosts its own inbound link of 100 Mbit/s with a FIFO queue of 4 MB (tc htb; needs root). Nothing
fails, and nothing else runs. Save a session of 64 MiB, whose download takes 6 s, erase the caches, and resume the
session.
Expected: the resume gives 200 within the settling bound, 30 s plus that download time.
With --control the resume names a host, so that its restore cannot move.
The hosts use --eager-restore. With --lazy they use the default mode, and the 64 MiB are the session's working set.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, enter_network_namespace, run_case

HOST_COUNT, LINK_MEGABITS, QUEUE_BYTES, DATA_BYTES = 12, 100, 4_000_000, 64 * MIB
SETTLING_SECONDS = 30 + DATA_BYTES * 8 / (LINK_MEGABITS * 1e6)


def run_tc(command):
    subprocess.run(["tc", *command.split()], check=True)


def limit_inbound_links(cluster):
    """Queue what each host receives from the store, and the requests to its port, behind one rate limit per host."""
    run_tc("qdisc add dev lo root handle 1: htb")
    for index, host in enumerate(cluster.hosts.values(), 1):
        limits = f"rate {LINK_MEGABITS}mbit burst 128k cburst 128k quantum 65536"
        run_tc(f"class add dev lo parent 1: classid 1:{index} htb {limits}")
        run_tc(f"qdisc add dev lo parent 1:{index} bfifo limit {QUEUE_BYTES}")
        for port in (f"sport {host.store_proxy.port}", f"dport {host.port}"):
            run_tc(f"filter add dev lo parent 1: protocol ip u32 match ip {port} 0xffff flowid 1:{index}")


def check_restore_on_full_link():
    enter_network_namespace()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = Cluster(HOST_COUNT, host_flags="" if "--lazy" in sys.argv else "--eager-restore", proxy_store=True)
    session = cluster.create_session("s1", os.urandom(DATA_BYTES))
    for _ in range(2):  # The pages that the first request after a resume reads are the next resume's working set.
        assert cluster.read_disk("s1", DATA_BYTES).status == 200, "cannot read s1"
        cluster.evict_session("s1")
    time.sleep(2)
    for host in cluster.hosts.values():
        for path in (host.data_directory / "cache").glob("*.cached"):
            path.unlink()
    limit_inbound_links(cluster)
    body = {"host": cluster.get_other_host(session["host"])} if "--control" in sys.argv else {}
    response = cluster.send_command("s1", "resume", body, timeout=SETTLING_SECONDS)
    move_count = sum(node.log_path.read_text().count("moving a restore") for node in cluster.coordinators)
    health = [host["health"] for host in cluster.call_api("GET", "hosts").json["hosts"]]
    print(f"state={cluster.get_session('s1')['state']}, {len(health) - health.count('healthy')} unhealthy hosts")
    check_that(response.status == 200, f"the resume gives 200 within {SETTLING_SECONDS:.0f} s", repr(response)[:60])
    return f"status {response.status} after {response.elapsed:.1f} s and {move_count} moves"


run_case(check_restore_on_full_link)
