#!/usr/bin/env python3
"""A repeated `create` with one `idempotency_key` must return the same sandbox, also after a rotation of the API key.

Steps: create a sandbox with an idempotency key. Rotate the client token of the coordinators and the adapter, with
SIGHUP. Repeat the create with the new API key.
Expected: both creates return one sandbox id, and one sandbox is listed.
With --control the reloaded token is unchanged.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case, send_request, wait_until


def check_idempotency_key():
    cluster = QemuCluster(1)
    first_id = Sandbox.create(idempotency_key="task-1").sandbox_id
    api_key = cluster.tokens["client"] if "--control" in sys.argv else os.urandom(16).hex()
    cluster.get_token_path("client").write_text(api_key)
    paths_by_node = {**dict.fromkeys(cluster.coordinators, "/v1/sessions"), cluster.adapter: "/v2/sandboxes"}
    for node, path in paths_by_node.items():
        node.process.send_signal(signal.SIGHUP)
        headers = {"X-API-Key": api_key}
        is_reloaded = wait_until(
            lambda: send_request(node.port, "GET", path, api_key, headers=headers).status == 200, 10
        )
        assert is_reloaded, f"{node.name} refuses the new token 10 s after SIGHUP"

    second_id = Sandbox.create(idempotency_key="task-1", api_key=api_key).sandbox_id
    check_equal(second_id, first_id, "sandbox id of the repeated create")
    sandbox_count = len(Sandbox.list(api_key=api_key).next_items())
    check_equal(sandbox_count, 1, "number of listed sandboxes")
    return f"{sandbox_count} sandboxes for one idempotency key"


run_case(check_idempotency_key)
