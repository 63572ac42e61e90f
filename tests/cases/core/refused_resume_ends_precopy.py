#!/usr/bin/env python3
"""A resume that is refused with a 4xx must not stop the VM of a draining host.

Steps: write 24 MiB to a session, limit the store's uploads to 2 MB/s, and drain its host. The pre-copy starts, and the
binding still serves. Send a resume that names a host that does not exist. Use the binding 2 s later.
Expected: if the resume gets a 4xx, it has applied nothing, so the binding serves until the pre-copy ends after 12 s.
With --control no resume is sent.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task

IS_CONTROL = "--control" in sys.argv


def check_refused_resume():
    cluster = Cluster(2)
    session = cluster.create_session("s", os.urandom(24 * MIB), memory_bytes=4 * MIB, disk_bytes=32 * MIB)
    cluster.set_store_profile(upload_bandwidth="2MB")
    cluster.set_draining(session["host"], True)
    time.sleep(1)
    assert cluster.call_guest(session, "GET", "status").status == 200, "the binding does not serve during the pre-copy"
    resume_task = (
        None if IS_CONTROL else start_task(cluster.send_command, "s", "resume", {"host": "no-such-host"}, timeout=60)
    )
    time.sleep(2)
    answer = cluster.call_guest(session, "GET", "status")
    response = resume_task and resume_task.result()
    print("resume:", response)
    is_refused = response is None or 400 <= response.status < 500
    check_that(answer.status == 200 or not is_refused, "the binding still serves after a refused resume", answer)
    return f"the resume gave {response and response.status}, and the binding {answer.status}"


run_case(check_refused_resume, host_options=["evict_on_drain"])
