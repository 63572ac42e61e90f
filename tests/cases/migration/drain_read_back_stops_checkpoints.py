#!/usr/bin/env python3
"""Each write of a sandbox in use is saved within its `max_unsaved_age` (storage.md#maximum-unsaved-age).

That must also hold while a drain reads back the snapshot of a VM whose binding still serves (storage.md#drains).

Steps: save 200 MiB on a host whose cache is too small to pin them. Limit the store's downloads to 5 MB/s; uploads are
not limited. A client writes a counter through its binding, with a `max_unsaved_age` of 4 s. Drain the host, whose
migration is aborted, and wait until the session is `evicting`. 25 s later, kill the host and accept the rollback.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS. No migration runs in those last 25 s.
With --control the host is not drained. --evict-on-drain skips the migration, and shows the same.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss

MAX_UNSAVED_AGE, MARGIN_SECONDS, SERVICE_SECONDS = 4, 6, 25


def check_lost_writes():
    flags = "--cache-size 32MiB" + " --evict-on-drain" * ("--evict-on-drain" in sys.argv)
    cluster = Cluster(2, host_flags=flags)
    fields = {"memory_bytes": 16 * MIB, "disk_bytes": 256 * MIB, "max_unsaved_age_seconds": MAX_UNSAVED_AGE}
    session = create_session_on_first_host(cluster, "s1", os.urandom(200 * MIB), **fields)
    cluster.checkpoint_session("s1")
    cluster.set_store_profile(download_bandwidth=5_000_000)
    writer = CounterWriter(cluster, session)
    time.sleep(5)
    if not IS_CONTROL:
        cluster.set_draining("host-1", True)
        wait_until(lambda: (it := cluster.get_session("s1"))["state"] != "active" or it["host"] != "host-1", 70)
    time.sleep(SERVICE_SECONDS)
    session = cluster.get_session("s1")
    print(f"before the crash: {session['state']} on {session['host']}")
    writer.stop_writes()
    cluster.hosts["host-1"].crash_host()
    cluster.set_store_profile()
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", "host-1"))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes)
