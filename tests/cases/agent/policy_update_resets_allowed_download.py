#!/usr/bin/env python3
"""A policy update must reset only "the connections that it no longer allows" (sandboxes.md#a-sessions-policy).

Steps: two guests with the default policy download from packages.example, which takes 10 s. Meanwhile deny the
unrelated domain tracker.example for the first, and restrict the second to packages.example.
Expected: both downloads complete, as does a later one under each new policy.
With --control the policies name addresses instead of domains.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import check_equal, run_case, start_task, wait_until
from harness.agent_support import (
    IS_CONTROL,
    OTHER_ADDRESS,
    SERVER_ADDRESS,
    DnsServer,
    fetch_in_guest,
    start_cluster,
    start_http_server,
)

POLICIES = [
    {"deny_out": [OTHER_ADDRESS if IS_CONTROL else "tracker.example"]},
    {"allow_out": [SERVER_ADDRESS, "8.8.8.8"] if IS_CONTROL else ["packages.example"], "deny_out": ["0.0.0.0/0"]},
]


def check_downloads() -> None:
    start_cluster()
    DnsServer({"packages.example": [SERVER_ADDRESS], "tracker.example": [OTHER_ADDRESS]})
    server = start_http_server()
    for policy in POLICIES:
        sandbox = Sandbox.create()
        server.requests.clear()
        download = start_task(fetch_in_guest, sandbox, "http://packages.example/slow/100")
        assert wait_until(lambda: server.requests, 60), "the download has not begun after 60 s"
        time.sleep(1)
        sandbox.update_network(policy)
        check_equal(download.result(), "100", f"the download during the update to {policy}")
        check_equal(fetch_in_guest(sandbox, "http://packages.example/"), "2", "a later download")


run_case(check_downloads)
