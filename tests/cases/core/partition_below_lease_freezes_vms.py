#!/usr/bin/env python3
"""A partition of the lease less two heartbeat intervals must freeze no VM.

Steps: with default timeouts, run one session on each of 16 hosts. Drop all packets between the hosts and the
coordinators for 115 s. Send a guest request to each binding every 50 ms, until 8 s after the partition.
Expected: every request succeeds. Needs root and nft.
With --beyond-limit the partition lasts 117 s, which concepts.md does not cover, and VMs can freeze.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, enter_network_namespace, run_case, start_task

PARTITION_SECONDS, HOST_COUNT = 117 if "--beyond-limit" in sys.argv else 115, 16


def run_nft(script):
    assert os.readlink("/proc/thread-self/ns/net") != os.readlink("/proc/self/ns/net"), (
        "the thread has no namespace of its own"
    )
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def check_partition():
    enter_network_namespace()
    cluster = Cluster(HOST_COUNT, host_flags="--max-vms 1", proxy_nodes=True)
    sessions = [
        cluster.create_session(f"s{index}", b"data", memory_bytes=MIB, disk_bytes=MIB) for index in range(HOST_COUNT)
    ]
    ports = ", ".join(str(proxy.port) for host in cluster.hosts.values() for proxy in host.proxies)
    rules = f"tcp sport {{ {ports} }} drop\ntcp dport {{ {ports} }} drop\n"
    time.sleep(3)
    start_time = time.monotonic()
    run_nft(f"table ip partition {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")

    def list_failure_times(session):
        time.sleep(PARTITION_SECONDS - 3)
        times = []
        while (elapsed := time.monotonic() - start_time) < PARTITION_SECONDS + 8:
            if cluster.call_guest(session, "GET", "status").status in (409, 503):
                times.append(round(elapsed, 2))
            time.sleep(0.05)
        return times

    tasks = [start_task(list_failure_times, session) for session in sessions]
    time.sleep(start_time + PARTITION_SECONDS - time.monotonic())
    run_nft("delete table ip partition\n")
    seconds = time.monotonic() - start_time
    assert seconds < 117.5, f"the partition lasted {seconds:.2f} s"
    freezes = [(times[0], times[-1]) for times in (task.result() for task in tasks) if times]
    check_equal(freezes, [], "intervals, in seconds from the start of the partition, in which a VM was frozen")
    return f"{len(freezes)} of {HOST_COUNT} VMs froze after a partition of {seconds:.2f} s"


run_case(check_partition)
