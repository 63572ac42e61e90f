#!/usr/bin/env python3
"""A migration must restart a timeout that deletes, also if it is aborted before its last round.

Promise: the timeout starts again if the VM migrates (docs/api.md, "Expiry").
Steps: a session has `delete_on_timeout` and an idle timeout of 8 s. It migrates to a host whose agent is paused, which
aborts the migration after about 10 s. The client reads 4 s after the abort.
Expected: it gets its data.
With --control the agent continues after 6 s, and the migration completes.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, start_task
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL

DATA = b"acknowledged and saved"
TIMEOUT_SECONDS, CONTROL_PAUSE_SECONDS, RETURN_DELAY_SECONDS = 8, 6, 4


def check_aborted_migration():
    cluster = Cluster(2)
    session = cluster.create_session("s1", DATA, **SIZES)
    require_command(cluster, "s1", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "s1", "idle-timeout", {"seconds": TIMEOUT_SECONDS})
    destination = cluster.hosts[cluster.get_other_host(session["host"])]
    destination.process.send_signal(signal.SIGSTOP)
    migration = start_task(cluster.send_command, "s1", "migrate", {"epoch": session["epoch"], "host": destination.name})
    if IS_CONTROL:
        time.sleep(CONTROL_PAUSE_SECONDS)
        destination.process.send_signal(signal.SIGCONT)
    assert migration.result().status == (200 if IS_CONTROL else 409), f"the migration: {migration.result()}"
    time.sleep(RETURN_DELAY_SECONDS)
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"state={get_state(cluster, 's1')}"


run_case(check_aborted_migration)
