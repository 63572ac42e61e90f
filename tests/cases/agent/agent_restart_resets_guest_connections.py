#!/usr/bin/env python3
"""Only an eviction, a migration, a fork or the end of the lease resets a guest's connections (sandboxes.md#network).

Steps: a guest downloads for 10 s. Meanwhile restart its host's agent with SIGTERM, well within the lease.
Expected: the download completes.
With --control the session is checkpointed instead.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import capture_result, check_equal, run_case, wait_until
from harness.agent_support import IS_CONTROL, SERVER_ADDRESS, format_fetch_command, start_cluster, start_http_server


def check_download() -> None:
    cluster, server = start_cluster(), start_http_server()
    sandbox, host = Sandbox.create(), cluster.hosts["host-1"]
    sandbox.commands.run(format_fetch_command(f"http://{SERVER_ADDRESS}/slow/100") + " > result 2>&1 &")
    assert wait_until(lambda: server.requests, 60), "the download has not begun after 60 s"
    if IS_CONTROL:
        cluster.checkpoint_session(sandbox.sandbox_id)
    else:
        host.stop_process(signal.SIGTERM)
        host.start_process()
        assert host.wait_until_ready()
    assert wait_until(lambda: isinstance(text := capture_result(sandbox.files.read, "result"), str) and text, 60, 0.5)
    check_equal(sandbox.files.read("result"), "100\n", "the download")


run_case(check_download)
