#!/usr/bin/env python3
"""A restore that uses the whole bandwidth of its host's link must finish.

Steps: with default settings and eight healthy hosts, write and read 128 MiB of a session, so that they are its working
set. Drain its host. Limit every host's link to 100 Mbit/s with a queue of 200 ms, and resume the session.
The download needs 11 s. Needs root, `ip`, `tc` and `nsenter`.
Expected: the session is active within the settling bound of 30 s + pending bytes / bandwidth, here with a margin
of 50%, and its data is intact.
With --control the resume names a host, so the leader does not move the restore. The links are the same.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, run_case
from harness.scale_support import ShapedLinkCluster

IS_CONTROL = "--control" in sys.argv
WORKING_SET_BYTES, READ_BYTES = 128 * MIB, 16 * MIB
LINK_MEGABITS, QUEUE_MILLISECONDS = 100, 200
TIMEOUT_SECONDS = 1.5 * (30 + WORKING_SET_BYTES * 8 / (LINK_MEGABITS * 1e6))


def read_working_set(cluster):
    offsets = range(0, WORKING_SET_BYTES, READ_BYTES)
    return b"".join(cluster.read_disk("s", READ_BYTES, offset, 60).body for offset in offsets)


def get_downloaded_bytes(cluster):
    return cluster.call_store_admin("GET", "counters").json["downloaded_bytes"]


def check_saturated_link():
    cluster = ShapedLinkCluster(8, store_profile={"get_latency": "26ms"})
    data = os.urandom(WORKING_SET_BYTES)
    cluster.create_idle_session("s", data)
    for _ in range(2):
        assert read_working_set(cluster) == data, "the working set differs before the links are limited"
        last_host = cluster.get_session("s")["host"]
        cluster.evict_session("s")
    cluster.set_draining(last_host, True)
    cluster.limit_host_links(LINK_MEGABITS, QUEUE_MILLISECONDS)

    initial_epoch, initial_bytes = cluster.get_session("s")["epoch"], get_downloaded_bytes(cluster)
    body = {"host": cluster.get_other_host(last_host)} if IS_CONTROL else {}
    response = cluster.send_command("s", "resume", body, timeout=TIMEOUT_SECONDS)
    session, sent_mebibytes = cluster.get_session("s"), (get_downloaded_bytes(cluster) - initial_bytes) // MIB
    if check_that(response.status == 200, f"the resume succeeds within {TIMEOUT_SECONDS:.0f} s", response.status):
        check_that(read_working_set(cluster) == data, "the data is intact")
    move_count = session["epoch"] - initial_epoch - 1
    return (
        f"{session['state']} after {response.elapsed:.0f} s and {move_count} moves; the store sent {sent_mebibytes} MiB"
    )


run_case(check_saturated_link)
