#!/usr/bin/env python3
"""A snapshot must not refer to a template again while that template is reported as damaged.

Steps: create s1 from a template and read all of it. Damage a pack of the template, send `report-damage`, and checkpoint
s1, which stores all its pages. Write, and start another checkpoint. Hold the host's messages for a few seconds, so the
report of that snapshot is late. Meanwhile verify s1, which is intact; the host starts a rewrite in place of that
snapshot. Release the messages and evict s1. Resume it on the other host, with an empty cache, and read.
Expected: s1 has all its data, since it was saved without the template, and its VM held every page.
With --control no message is held.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task, wait_until
from harness.data_support import build_random_template, describe_session, find_pack, invert_bytes, restart_agent
from harness.leads_support import IS_CONTROL


def check_full_capture():
    cluster = Cluster(2, proxy_nodes=True)
    data = build_random_template(cluster, "base", 4 * MIB)
    session = cluster.create_session("s1", template="base")
    host = cluster.hosts[session["host"]]
    assert cluster.read_disk("s1", len(data)).body == data, "the session does not have the template's data"
    invert_bytes(*find_pack(cluster, "base", data[2 * MIB : 2 * MIB + 64]))
    assert cluster.call_api("POST", "templates/base/report-damage").status == 204, "report-damage failed"
    cluster.checkpoint_session("s1")
    print(f"rewritten: {describe_session(cluster, 's1')}")

    own_data, is_released = os.urandom(MIB), threading.Event()
    cluster.write_disk(session, own_data, len(data))
    manifests = set(cluster.list_objects(".manifest"))
    cluster.set_store_profile(upload_bandwidth="1MB")
    checkpoint = start_task(cluster.send_command, "s1", "checkpoint", timeout=60)
    time.sleep(0.5)
    for proxy in host.proxies:
        if proxy.source is host and not IS_CONTROL:
            proxy.request_observer = lambda _chunk: is_released.wait(30)
    assert wait_until(lambda: set(cluster.list_objects(".manifest")) - manifests, 20, 0.02), "no new manifest"
    time.sleep(0.3)
    print(f"verify: {cluster.call_api('POST', 'sessions/s1/verify', {}).status}, {describe_session(cluster, 's1')}")
    time.sleep(0.5)
    is_released.set()
    cluster.set_store_profile()
    print(f"checkpoint: {checkpoint.result(60).status}")
    time.sleep(1)
    cluster.evict_session("s1")
    print(f"evicted: {describe_session(cluster, 's1')}")

    other_host = cluster.hosts[cluster.get_other_host(host.name)]
    restart_agent(other_host, erases_cache=True)
    time.sleep(2)
    print(f"resume: {cluster.send_command('s1', 'resume', {'host': other_host.name}).status}")
    response = cluster.read_disk("s1", len(data) + len(own_data), timeout=20)
    check_that(response.body == data + own_data, "s1 has all its data", response.status)
    return f"read {response.status}; {describe_session(cluster, 's1')}"


run_case(check_full_capture, host_options=["no_peer_reads"])
