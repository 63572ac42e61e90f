#!/usr/bin/env python3
"""A session must not expire while a resume, sent before `expires_at`, waits for capacity.

Promise: "A resume [...] restarts that time" (docs/api.md, Expiry), and a resume without room waits while unused VMs are
evicted (docs/runbook.md, Capacity pressure).
Steps: all timeouts are the defaults, and no node has a fault. The only host has one slot, which an unused session with
an upload of about 15 s occupies. An idle session has a retention of 8 s, and its client resumes it after 1 s.
Expected: the resume returns 200, and the session has its data.
With --control the host has a second slot, so the resume does not wait.
"""

import os
import sys
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, wait_until

DATA = b"acknowledged and saved"
RETENTION_SECONDS, PRESSURE_IDLE_SECONDS = 8, 15


def check_waiting_resume():
    cluster = Cluster(1, host_flags=f"--max-vms {2 if '--control' in sys.argv else 1}")
    cluster.create_idle_session("s1", DATA, memory_bytes=MIB, disk_bytes=MIB)
    assert wait_until(lambda: cluster.get_host("host-1")["vm_count"] == 0, 10), "the VM of s1 was not destroyed"
    cluster.set_store_profile(upload_bandwidth="2MB")
    cluster.create_session("other", os.urandom(32 * MIB), memory_bytes=MIB, disk_bytes=32 * MIB)
    time.sleep(PRESSURE_IDLE_SECONDS)
    response = cluster.send_command("s1", "expiry", {"expiry": {"retention_seconds": RETENTION_SECONDS}})
    assert response.status == 200, f"expiry: {response}"
    expires_at = wait_until(lambda: cluster.get_session("s1")["expires_at"], 5)
    time.sleep(1)
    remaining_seconds = datetime.fromisoformat(expires_at).timestamp() - time.time()
    assert remaining_seconds > 3, f"expires_at is only {remaining_seconds:.1f} s after the resume"
    response = cluster.send_command("s1", "resume", {}, timeout=70)
    assert response.status in (200, 410), f"resume: {response}"
    check_equal(response.status, 200, f"the resume that was sent {remaining_seconds:.1f} s before expires_at")
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"resume={response} dead_reason={cluster.get_session('s1')['dead_reason']}"


run_case(check_waiting_resume)
