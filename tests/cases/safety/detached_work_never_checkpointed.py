#!/usr/bin/env python3
"""The work of a process that runs without guest requests must be checkpointed.

Steps: with --checkpoint-interval 3s, start a detached loop that appends and syncs the time twice a second. Send no
request for 40 s, crash the host, and accept the rollback.
Expected: at most 20 s of work is lost. A checkpoint can be deferred for four intervals, which is 12 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import SHORT_LEASE_FLAGS, QemuCluster, check_that, run_case

COMMAND = "for i in $(seq 400); do date +%s >> work.log; sync work.log; sleep 0.5; done"


def check_detached_work():
    host_flags = "--checkpoint-idle-delay 2s --checkpoint-interval 3s"
    cluster = QemuCluster(coordinator_flags=SHORT_LEASE_FLAGS, host_flags=host_flags)
    sandbox = Sandbox.create(timeout=3600)
    sandbox.commands.run(COMMAND, background=True, timeout=0).disconnect()
    start_time = time.time()
    time.sleep(40)
    crash_time = time.time()
    cluster.get_sandbox_host(sandbox).crash_host()
    assert cluster.wait_for_state(sandbox.sandbox_id, ["idle", "dead"]), "the session did not settle in 60 s"
    is_resumed = cluster.accept_rollback(sandbox.sandbox_id).status == 200
    lines = sandbox.commands.run("cat work.log || true").stdout.split() if is_resumed else []
    # The loop continues after the rollback, so later lines are ignored.
    lost_seconds = crash_time - max((int(line) for line in lines if int(line) <= crash_time), default=start_time)
    check_that(lost_seconds <= 20, "at most 20 s of work is lost")
    return f"{lost_seconds:.0f} of 40 s of synced work lost with a checkpoint interval of 3 s"


run_case(check_detached_work)
