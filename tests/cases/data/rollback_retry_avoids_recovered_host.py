#!/usr/bin/env python3
"""After a healthy host's corrupt reads have ended, a rollback must not prefer a host that cannot save.

Steps: checkpoint 16 MiB in s1 on host-1, and crash host-1. host-2 is healthy and empty, and host-3 is `write_denied`.
One rollback gets 503: the store's replies to both have a flipped bit. End that fault, wait until host-2 is healthy,
repeat the rollback, and read, write and evict s1. Needs root.
Expected: s1 runs on host-2, returns its data and is saved. --control omits the rollback during the fault.
With --full-disk host-3 is `disk_full` instead, with 6 MiB available.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.clients_support import HttpProxy
from harness.data_support import IS_CONTROL, describe_session, fill_disk
from harness.known_support import ACCESS_DENIED
from harness.qemu_support import NO_CHECKPOINT_FLAGS

LEASE_FLAGS = "--suspect-timeout 3s --lease-duration 6s"
HAS_FULL_DISK = "--full-disk" in sys.argv
HEALTHY_HOST_NAMES = ["host-2"]


def deny_puts(head, _body, forward):
    return ACCESS_DENIED if head.startswith(b"PUT") else forward()


def inject_host_fault(cluster, host):
    if not HAS_FULL_DISK:
        host.stop_process()
        host.set_flag("--s3-endpoint", HttpProxy(host.store_proxy.port, deny_puts).url)
        host.start_process()
    else:
        path = fill_disk(host)
        os.truncate(path, path.stat().st_size - 6 * MIB)
    health = "disk_full" if HAS_FULL_DISK else "write_denied"
    assert wait_until(lambda: cluster.get_host(host.name)["health"] == health, 20), f"{host.name} is not {health}"


def set_store_fault(cluster, is_enabled):
    for host in cluster.hosts.values():
        host.store_proxy.is_corrupting = is_enabled


def check_placement():
    cluster = Cluster(3, LEASE_FLAGS, NO_CHECKPOINT_FLAGS, proxy_store=True, disk_sizes={"host-3": "256m"})
    data = os.urandom(16 * MIB)
    cluster.create_idle_session("s1", b"x", memory_bytes=16 * MIB, disk_bytes=128 * MIB)
    cluster.write_disk(cluster.resume_session("s1", host="host-1"), data)
    cluster.checkpoint_session("s1")
    inject_host_fault(cluster, cluster.hosts["host-3"])
    cluster.hosts["host-1"].crash_host()
    assert wait_until(lambda: cluster.get_host("host-1")["state"] == "expired", 20), "host-1 has not expired"
    cluster.set_store_profile(download_bandwidth="8MB")
    set_store_fault(cluster, True)
    if not IS_CONTROL:
        print(cluster.accept_rollback("s1"))
        assert cluster.wait_for_state("s1", ["idle", "unreachable"], 130), "the first rollback has not failed"
    set_store_fault(cluster, False)

    def are_hosts_healthy():
        return all(cluster.get_host(name)["health"] == "healthy" for name in HEALTHY_HOST_NAMES)

    time.sleep(5)
    assert wait_until(are_hosts_healthy, 20), f"not all of {HEALTHY_HOST_NAMES} are healthy"
    response = cluster.accept_rollback("s1")
    assert response.status == 200, f"second rollback: {response}"
    host = cluster.get_host(response.json["host"])
    check_that(host["id"] in HEALTHY_HOST_NAMES, "s1 runs on a healthy host", f"{host['id']}, {host['health']}")
    read = cluster.read_disk("s1", len(data), timeout=20)
    check_that(read.body == data, "the read returns the data", f"status {read.status} after {read.elapsed:.1f} s")
    write = cluster.call_guest(response.json, "PUT", "disk?offset=0", b"new data", timeout=5)
    check_that(write.status == 200, "a write succeeds", write)
    cluster.send_command("s1", "evict")
    check_that(cluster.wait_for_state("s1", ["idle"], 10), "s1 is saved", describe_session(cluster, "s1"))
    return f"resumed on {host['id']} ({host['health']}); read status {read.status}; {describe_session(cluster, 's1')}"


run_case(check_placement, timeout=120)
