#!/usr/bin/env python3
"""A tenant's signed URL that names no sandbox works on the adapter that serves that running sandbox (deploy.md: Keys).

Steps: a tenant with one key creates a sandbox with public ports, and signs a URL. The sandbox migrates, and a visitor
without a token requests a port.
Expected: the URL gives 200. With --control no visitor comes.
"""

import sys
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case, send_request, wait_until
from harness.region_support import IS_CONTROL, Endpoint


def check_url():
    cluster = QemuCluster(2)
    adapter, key_path = cluster.adapter, cluster.directory / "gateway-key"
    key_path.write_text(cluster.run_cli("tenant", "create-key", "default", "--gateway").stdout)
    adapter.stop_process()
    adapter.start_process("--gateway-key-file", key_path)
    assert wait_until(lambda: send_request(adapter.port, "GET", "/").status, 20), "no adapter after 20 s"
    key = Endpoint(cluster, cluster.coordinators[0]).create_tenant("acme")
    sandbox = Sandbox.create("base", api_key=f"e2b_{key}", network={"allow_public_traffic": True})
    sandbox.files.write("/tmp/a", "a")
    url = urlsplit(sandbox.download_url("/tmp/a"))

    def download_file():
        return send_request(adapter.port, "GET", f"{url.path}?{url.query}").status

    assert download_file() == 200, "the signed URL fails at once"
    response = cluster.send_command(f"acme~{sandbox.sandbox_id.removesuffix('-acme')}", "migrate", timeout=90)
    assert response.status == 200, f"migrate: {response}"
    if not IS_CONTROL:
        headers = {"E2b-Sandbox-Id": sandbox.sandbox_id, "E2b-Sandbox-Port": "8000"}
        response = send_request(adapter.port, "GET", "/", headers=headers)
        assert response.status == 502, f"a public port without a server: {response}"
    check_equal(download_file(), 200, "the status of the signed URL")


run_case(check_url, timeout=400)
