#!/usr/bin/env python3
"""A coordinator at its limit on waiting requests must answer with 429, not fail an admitted request with 503.

Steps: with --max-requests 8, block the host's link to the store, and fill the limit of one coordinator with checkpoints
of 4 sessions and 4 resumes of one idle session. Resume 7 other idle sessions, and unblock the link. No node fails.
Expected: each request gets 200, or 429, which tells the client that nothing was applied.
--control keeps the default limit.
"""

import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, start_task
from harness.leads_support import IS_CONTROL
from harness.qemu_support import NO_CHECKPOINT_FLAGS

SIZES = {"memory_bytes": MIB, "disk_bytes": MIB}


def check_displaced_waiters():
    limit_flags = "" if IS_CONTROL else "--max-requests 8"
    cluster = Cluster(1, limit_flags, f"--cache-size 0 {NO_CHECKPOINT_FLAGS}", proxy_store=True)
    for index in range(8):
        cluster.create_idle_session(f"idle-{index}", b"data", **SIZES)
    sessions = [cluster.create_session(f"active-{index}", b"data", **SIZES) for index in range(4)]
    requests = [("checkpoint", session["id"], "checkpoint", {"epoch": session["epoch"]}) for session in sessions]
    requests += [("duplicate resume", "idle-0", "resume", {})] * 4
    requests += [("later resume", f"idle-{index}", "resume", {}) for index in range(1, 8)]
    store_link, tasks = cluster.hosts["host-1"].store_proxy, []
    store_link.is_blocked = True
    for label, *arguments in requests:
        tasks.append((label, start_task(cluster.send_command, *arguments)))
        time.sleep(0.1)
    store_link.is_blocked = False
    counts = Counter((label, task.result().status) for label, task in tasks)
    check_equal([key for key in counts if key[1] not in (200, 429)], [], "responses other than 200 and 429")
    return "; ".join(f"{count} x {label}: {status}" for (label, status), count in counts.items())


run_case(check_displaced_waiters)
