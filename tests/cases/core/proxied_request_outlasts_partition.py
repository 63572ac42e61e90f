#!/usr/bin/env python3
"""A guest request through a coordinator must end soon after a partition of its host does.

Steps: read through a coordinator, which keeps its connection to the host. Drop all packets between the host and the
coordinators for 16 s, and send another read at the start. TCP's next retransmission is then due at about 26 s.
Expected: the read is answered, or gets 503, at most 5 s after the partition's end. --control drops no packet.
Needs root.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, start_task
from harness.lifecycle_support import PacketLinkCluster

IS_CONTROL = "--control" in sys.argv
PARTITION_SECONDS = 16


def check_proxied_request():
    cluster = PacketLinkCluster(1)
    cluster.create_session("s", b"data")
    assert cluster.read_disk("s", 4).body == b"data", "the first read failed"
    addresses = cluster.list_host_addresses(cluster.hosts["host-1"])
    cluster.set_blocked(addresses, not IS_CONTROL)
    read_task = start_task(cluster.read_disk, "s", 4, timeout=40)
    time.sleep(PARTITION_SECONDS)
    cluster.set_blocked(addresses, False)
    response = read_task.result()
    is_timely = response.status in (200, 503) and response.elapsed < PARTITION_SECONDS + 5
    check_that(is_timely, "the read ends within 5 s of the partition's end", response)
    return f"status {response.status} after {response.elapsed:.1f} s"


run_case(check_proxied_request)
