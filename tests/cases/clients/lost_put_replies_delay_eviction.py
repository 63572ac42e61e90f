#!/usr/bin/env python3
"""An eviction must end within the settling bound after the store's PUTs work again.

Steps: a proxy between the host and the store holds every PUT without a reply, as a gateway with a hung backend does,
and relays all other requests. Evict a session of 64 KiB. After about 60 s, at the next PUT, end the fault: the PUTs
that are held stay unanswered, and all later ones are relayed.
Expected: the session is idle within 30 s of the end of the fault (concepts.md, Settling bound), plus 5 s of margin.
--control also leaves HEAD requests unanswered during the fault, as in a complete outage.
--long ends the fault after about 140 s.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.clients_support import use_store_proxy

FAULT_SECONDS = 135 if "--long" in sys.argv else 55
SETTLING_BOUND_SECONDS = 30 + 5
HELD_METHODS = (b"PUT", b"HEAD") if "--control" in sys.argv else (b"PUT",)


def check_settling():
    cluster = Cluster(1)
    has_fault, put_times = threading.Event(), []

    def hold_requests(head, _body, forward):
        if not has_fault.is_set() or not head.startswith(HELD_METHODS):
            return forward()
        if head.startswith(b"PUT"):
            put_times.append(time.monotonic())
        return time.sleep(600)

    use_store_proxy(cluster, cluster.hosts["host-1"], hold_requests)
    cluster.create_session("s1", os.urandom(64 << 10))
    time.sleep(1)
    has_fault.set()
    start_time = time.monotonic()
    assert cluster.send_command("s1", "evict").status == 202, "evict did not give 202"
    time.sleep(FAULT_SECONDS)
    put_count = len(put_times)
    assert wait_until(lambda: len(put_times) > put_count, 45), f"no PUT after {FAULT_SECONDS} s"
    has_fault.clear()
    end_time = time.monotonic()
    print("PUTs were held at seconds", [round(put_time - start_time) for put_time in put_times])
    cluster.wait_for_state("s1", ["idle"], 3 * FAULT_SECONDS / 2 + 15)
    elapsed, state = time.monotonic() - end_time, cluster.get_session("s1")["state"]
    figure = f"{state} {elapsed:.0f} s after a fault of {end_time - start_time:.0f} s"
    check_that(state == "idle" and elapsed <= SETTLING_BOUND_SECONDS, "the eviction ends within the bound", figure)
    return figure


run_case(check_settling, timeout=3 * FAULT_SECONDS + 100)
