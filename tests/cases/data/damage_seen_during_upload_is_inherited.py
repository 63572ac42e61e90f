#!/usr/bin/env python3
"""An eviction must not inherit a pack in which a read of its own host has shown a defect.

Steps: create a session from a template, write to it, and read the template's first page. Damage that page and a second
one in the template's pack. Delay each read of the store by 2 s, read the second page, and evict once the host has
counted an invalid read. Then repair only the second page, which the VM never held.
Expected: the first page is readable afterwards, because the eviction stored it again or kept the VM.
With --control reads are not delayed, so the host confirms the defect within the upload's wait for a verdict.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task, wait_until
from harness.data_support import (
    IS_CONTROL,
    PAGE_BYTES,
    build_random_template,
    describe_session,
    find_pack,
    invert_bytes,
)

SECOND_OFFSET = 4 * MIB


def count_invalid_reads(cluster, host):
    return sum(value for name, value in cluster.get_metrics(host).items() if "invalid_reads" in name)


def check_eviction():
    cluster = Cluster(2, host_flags="--cache-size 0 --eviction-grace-period 100ms")
    data = build_random_template(cluster, "base", 8 * MIB)
    session = cluster.create_session("s1", template="base")
    cluster.write_disk(session, b"acknowledged", 64 * MIB)
    assert cluster.read_disk("s1", PAGE_BYTES).body == data[:PAGE_BYTES], "read of the first page"
    defects = [find_pack(cluster, "templates", data[offset:][:64]) for offset in (0, SECOND_OFFSET)]
    for defect in defects:
        invert_bytes(*defect)
    cluster.set_store_profile(get_latency="0ms" if IS_CONTROL else "2s")
    start_task(cluster.call_guest, session, "GET", f"disk?offset={SECOND_OFFSET}&length={PAGE_BYTES}")
    host = cluster.hosts[session["host"]]
    assert wait_until(lambda: count_invalid_reads(cluster, host), 20, 0.02), "the host counted no invalid read"
    cluster.send_command("s1", "evict")
    cluster.wait_for_state("s1", ["idle", "dead"], 90)
    print("after the eviction:", describe_session(cluster, "s1"))
    cluster.set_store_profile()
    invert_bytes(*defects[1])
    time.sleep(1)
    response = wait_until(lambda: cluster.read_disk("s1", PAGE_BYTES, timeout=10).body == data[:PAGE_BYTES], 30, 1)
    check_that(response, "the page that the VM held is readable")
    return describe_session(cluster, "s1")


run_case(check_eviction)
