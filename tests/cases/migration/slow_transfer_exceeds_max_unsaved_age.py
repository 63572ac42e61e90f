#!/usr/bin/env python3
"""Each write of a sandbox in use is saved within its `max_unsaved_age`, also during a migration's transfer.

Steps: a client writes a counter to a session whose `max_unsaved_age` is 4 s. Delay each request to its host by 8 s from
just before a `migrate` call, and watch the saved snapshot for 14 s.
Expected: a new snapshot is saved in that time.
With --control the session does not migrate.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task, wait_until
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host

MAX_UNSAVED_AGE, WATCH_SECONDS = 4, 14


def check_save_during_transfer():
    cluster = Cluster(2, proxy_nodes=True)
    fields = {"memory_bytes": MIB, "disk_bytes": MIB, "max_unsaved_age_seconds": MAX_UNSAVED_AGE}
    writer = CounterWriter(cluster, create_session_on_first_host(cluster, "s1", b"data", **fields))
    cluster.checkpoint_session("s1")
    next(proxy for proxy in cluster.hosts["host-1"].proxies if proxy.source is None).request_delay = 8
    if not IS_CONTROL:
        start_task(cluster.send_command, "s1", "migrate", timeout=120)
    # A checkpoint that precedes the transfer is recorded meanwhile.
    time.sleep(1)
    saved_id = cluster.get_session("s1")["saved_snapshot"]["id"]
    is_saved = wait_until(lambda: cluster.get_session("s1")["saved_snapshot"]["id"] != saved_id, WATCH_SECONDS)
    writer.stop_writes()
    check_that(is_saved, f"a snapshot is saved within {WATCH_SECONDS} s")
    return f"is_saved={bool(is_saved)}"


run_case(check_save_during_transfer)
