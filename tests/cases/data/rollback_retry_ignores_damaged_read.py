#!/usr/bin/env python3
"""The retry of a rollback must keep the former VM if a host reports real damage during its restore (docs/api.md).

Steps: save s1 on host-3, load and checkpoint it on host-1, and cut host-1 off from the replicas. host-2 is healthy, and
host-3, which has cached s1, is `write_denied`. One rollback gets 503, because the store's replies to both have a
flipped bit. End that fault, damage every stored pack of s1, repeat the rollback, and let host-1 return.
Expected: the rollback fails, and the saved page is read. With --control the retry names host-2.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.clients_support import HttpProxy
from harness.data_support import IS_CONTROL, describe_session, find_pack, invert_bytes
from harness.known_support import ACCESS_DENIED
from harness.qemu_support import NO_CHECKPOINT_FLAGS

PAGE_OFFSET = 8 * MIB


def deny_puts(head, _body, forward):
    return ACCESS_DENIED if head.startswith(b"PUT") else forward()


def check_rollback():
    flags = "--suspect-timeout 3s --lease-duration 6s"
    cluster = Cluster(3, flags, host_flags=NO_CHECKPOINT_FLAGS, proxy_nodes=True, proxy_store=True)
    host, page = cluster.hosts["host-1"], os.urandom(4096)
    store_proxies = [cluster.hosts[name].store_proxy for name in ("host-2", "host-3")]
    with cluster.exclude_host("host-1"), cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", memory_bytes=16 * MIB, disk_bytes=64 * MIB)
    cluster.write_disk(session, page, PAGE_OFFSET)
    # The later writes keep the page out of the working set, which a restore reads before its activation.
    blocks = [os.urandom(MIB) for _ in range(24)]
    for index, block in enumerate(blocks):
        time.sleep(0.1)
        cluster.write_disk(session, block, (16 + index) * MIB)
    cluster.evict_session("s1")
    cluster.resume_session("s1", host="host-1")
    assert cluster.read_disk("s1", 32 * MIB, PAGE_OFFSET).body.startswith(page), "host-1 has not loaded s1"
    cluster.checkpoint_session("s1")
    denied_host = cluster.hosts["host-3"]
    denied_host.stop_process()
    denied_host.set_flag("--s3-endpoint", HttpProxy(denied_host.store_proxy.port, deny_puts).url)
    denied_host.start_process()
    assert wait_until(lambda: cluster.get_host("host-3")["health"] == "write_denied", 20), "host-3 is not write_denied"
    for proxy in host.proxies:
        proxy.is_blocked = True
    assert cluster.wait_for_state("s1", ["unreachable"], 30), "s1 is not unreachable"
    cluster.set_store_profile(download_bandwidth="8MB")
    for proxy in store_proxies:
        proxy.is_corrupting = True
    response = cluster.accept_rollback("s1")
    assert response.status == 503, f"first rollback: {response}"
    for proxy in store_proxies:
        proxy.is_corrupting = False
    assert wait_until(lambda: "integrity=intact" in describe_session(cluster, "s1"), 30), "s1 is not intact"
    assert wait_until(lambda: cluster.get_host("host-2")["health"] == "healthy", 20), "host-2 is not healthy"
    for data in [page, *blocks]:
        invert_bytes(*find_pack(cluster, "s1", data[-4096:][:64]))
    if IS_CONTROL:
        body = {"allow_rollback": True, "epoch": cluster.get_session("s1")["epoch"], "host": "host-2"}
        response = cluster.send_command("s1", "resume", body)
    else:
        response = cluster.accept_rollback("s1")
    for proxy in host.proxies:
        proxy.is_blocked = False
    time.sleep(8)
    read = cluster.read_disk("s1", len(page), PAGE_OFFSET, timeout=10)
    check_that(read.body == page, "the saved page is read", "" if read.body == page else read)
    return f"retry {response.status}; read {read.status}; {describe_session(cluster, 's1')}; host-1: {host.list_vms()}"


run_case(check_rollback, timeout=180, host_options=["no_peer_reads"])
