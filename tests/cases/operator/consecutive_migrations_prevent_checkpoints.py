#!/usr/bin/env python3
"""Migrations may add only one's duration to `max_unsaved_age` (sandboxes.md#live-migration).

Steps: a client writes to a session continually, on a store whose PUTs take 200 ms. For 40 s, each `migrate` call
follows the previous one's reply, over links with a delay of 300 ms.
Expected: the saved snapshot is never older than the bound, the longest migration and MARGIN_SECONDS together.
With --control the session does not migrate.
"""

import os
import sys
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task

IS_CONTROL = "--control" in sys.argv
MAX_UNSAVED_AGE, MARGIN_SECONDS, RUN_SECONDS = 4, 10, 40


def check_unsaved_age() -> str:
    flags, profile = f"--max-unsaved-age {MAX_UNSAVED_AGE}s", {"put_latency": "200ms"}
    cluster = Cluster(2, host_flags=flags, proxy_nodes=True, store_profile=profile)
    cluster.create_session("s", b"data", memory_bytes=MIB, disk_bytes=MIB)
    cluster.checkpoint_session("s")
    for host in cluster.hosts.values():
        for proxy in host.proxies:
            proxy.request_delay = 0.3 * (proxy.source is None)
    deadline, durations, max_age = time.monotonic() + RUN_SECONDS, [0.0], 0.0

    def migrate_session() -> None:
        while not IS_CONTROL and time.monotonic() < deadline:
            durations.append(cluster.send_command("s", "migrate").elapsed)

    start_task(migrate_session)
    while time.monotonic() < deadline:
        now, session = time.time(), cluster.get_session("s")
        max_age = max(max_age, now - datetime.fromisoformat(session["saved_snapshot"]["saved_at"]).timestamp())
        cluster.call_guest(session, "PUT", "disk?offset=0", os.urandom(4096))
        time.sleep(0.1)
    figure = f"unsaved for {max_age:.0f} s, in {len(durations) - 1} migrations of at most {max(durations):.1f} s"
    check_that(max_age <= MAX_UNSAVED_AGE + max(durations) + MARGIN_SECONDS, "the age is within its bound", figure)
    return figure


run_case(check_unsaved_age)
