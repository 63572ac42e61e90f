#!/usr/bin/env python3
"""A revocation ends the sandbox tokens and binding tokens that its key has received (deploy.md: Keys).

Steps: with 0cb8704b (RELEASED_PROGRAM), a tenant's key receives both tokens of a session. Upgrade all nodes, wait for
the switch of the rules, and revoke the key.
Expected: both tokens are refused. With --control the key receives them after the switch.
"""

import os
import signal
import sys
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, send_request, wait_until
from harness.cluster import Node
from harness.operator_support import install_binary
from harness.region_support import IS_CONTROL, SMALL_SIZES, Endpoint, hash_key
from harness.runner import BINARY


def start_adapter(adapter):
    adapter.start_process()
    assert wait_until(lambda: send_request(adapter.port, "GET", "/").status, 20), "no adapter after 20 s"


def upgrade_nodes(cluster, adapter):
    def count_upgrades():
        return sum(node.log_path.read_text().count("rules are upgraded") for node in cluster.coordinators)

    previous_count = count_upgrades()
    install_binary(BINARY)
    adapter.stop_process()
    start_adapter(adapter)
    for node in [*cluster.coordinators, *cluster.hosts.values()]:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        assert node.wait_until_ready(), f"{node.name} is not ready after its restart"
    assert wait_until(lambda: count_upgrades() > previous_count, 30), "the rules are not upgraded after 30 s"


def check_tokens():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1)
    api, key_path = Endpoint(cluster, cluster.coordinators[0]), cluster.directory / "gateway-key"
    key_path.write_text(cluster.run_cli("tenant", "create-key", "default", "--gateway").stdout)
    adapter = Node(cluster.directory, "adapter")
    adapter.arguments = ["e2b", "--listen", f"127.0.0.1:{adapter.port}", "--gateway-key-file", key_path]
    adapter.arguments += ["--coordinators", ",".join(node.url for node in cluster.coordinators)]
    adapter.arguments += ["--api-token-file", cluster.get_token_path("client")]
    start_adapter(adapter)
    key = api.create_tenant("acme")
    if IS_CONTROL:
        upgrade_nodes(cluster, adapter)
    binding = api.call_api("POST", "sessions", {"id": "s1", **SMALL_SIZES}, token=key).json["binding"]
    response = send_request(
        adapter.port, "POST", "/sandboxes/acme~s1/connect", body={"timeout": 600}, headers={"X-API-Key": f"e2b_{key}"}
    )
    assert response.status == 200, f"connect: {response}"
    headers = {"E2b-Sandbox-Id": "acme~s1", "X-Access-Token": response.json["envdAccessToken"]}
    if not IS_CONTROL:
        upgrade_nodes(cluster, adapter)

    def send_sandbox_request():
        return send_request(adapter.port, "GET", "/health", headers=headers).status

    def send_binding_request():
        url = urlsplit(binding["url"])
        return send_request(url.port, "GET", f"{url.path}/status", binding["token"]).status

    assert wait_until(lambda: send_binding_request() == 200, 20), "the binding token fails before the revocation"
    assert send_sandbox_request() != 401, "the sandbox token fails before the revocation"
    assert api.call_api("DELETE", f"tenants/acme/keys/{hash_key(key)}").status == 204, "the revocation fails"
    wait_until(lambda: send_binding_request() == 409, 10)
    check_equal(send_sandbox_request(), 401, "the status with the sandbox token")
    check_equal(send_binding_request(), 409, "the status with the binding token")


run_case(check_tokens, timeout=200)
