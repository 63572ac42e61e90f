#!/usr/bin/env python3
"""A tenant's "ids and idempotency keys are its own" (deploy.md#names-and-isolation). The id of a sandbox with public
ports is all that protects them, so another tenant's equal key must not reveal it.

Steps: the default tenant creates a sandbox with `allow_public_traffic` and the key `job-1`, and serves a file. The
tenant `south` creates one with the same key, removes `-south` from its id, and requests that port without a token.
Expected: 401. With --control `south` uses another key.
"""

import sys
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import capture_result, check_equal, run_case, send_request, wait_until
from harness.agent_support import IS_CONTROL, start_cluster


def check_ids() -> str:
    cluster = start_cluster(1)
    adapter, key_path = cluster.adapter, cluster.directory / "gateway-key"
    key_path.write_text(cluster.run_cli("tenant", "create-key", "default", "--gateway").stdout)
    adapter.stop_process()
    adapter.start_process("--gateway-key-file", key_path)
    assert wait_until(lambda: send_request(adapter.port, "GET", "/").status, 20), "no adapter after 20 s"
    cluster.run_cli("tenant", "create", "south")
    south_key = f"e2b_{cluster.run_cli('tenant', 'create-key', 'south').stdout.strip()}"

    def fetch_note(sandbox_id: str) -> bytes | int:
        headers = {"E2b-Sandbox-Id": sandbox_id, "E2b-Sandbox-Port": "8000"}
        result = capture_result(urllib.request.urlopen, urllib.request.Request(f"{adapter.url}/note", headers=headers))
        return result.code if isinstance(result, Exception) else result.read()

    sandbox = Sandbox.create(idempotency_key="job-1", network={"allow_public_traffic": True})
    sandbox.commands.run("printf secret >note; setsid python3 -m http.server >/dev/null 2>&1 &")
    assert wait_until(lambda: fetch_note(sandbox.sandbox_id) == b"secret", 60), "no server after 60 s"
    south_id = Sandbox.create(idempotency_key="job-2" if IS_CONTROL else "job-1", api_key=south_key).sandbox_id
    check_equal(fetch_note(south_id.removesuffix("-south")), 401, "the response for the derived id")
    return f"ids: {sandbox.sandbox_id} and {south_id}"


run_case(check_ids, timeout=400)
