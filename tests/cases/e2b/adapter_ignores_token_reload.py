#!/usr/bin/env python3
"""The documented rotation of a client token must work for the adapter.

Steps, from docs/deploy.md#security, with SIGHUP after each: add a new client token on the coordinators; put it into the
adapter's --api-token-file; remove the old one from the coordinators.
Expected: after the second step the adapter accepts the new key and refuses the old one. After the third, the new key
still lists, connects and runs a command.

`--control` restarts the adapter instead of sending it SIGHUP.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, run_case, send_request, wait_until

IS_CONTROL = "--control" in sys.argv
RELOAD_SECONDS = 2


def restart_adapter(adapter):
    adapter.stop_process(signal.SIGTERM)
    adapter.start_process()
    assert wait_until(lambda: send_request(adapter.port, "GET", "/healthz").status == 200, 20), "no adapter after 20 s"


def set_client_tokens(cluster, *tokens):
    cluster.get_token_path("client").write_text("\n".join(tokens))
    for node in cluster.coordinators:
        node.process.send_signal(signal.SIGHUP)
    time.sleep(RELOAD_SECONDS)


def get_list_status(adapter, api_key):
    return send_request(adapter.port, "GET", "/v2/sandboxes", headers={"X-API-Key": api_key}, timeout=40).status


def check_token_rotation():
    cluster = QemuCluster(1)
    adapter, key_path = cluster.adapter, cluster.get_token_path("adapter")
    old_key, new_key = cluster.tokens["client"], os.urandom(16).hex()
    key_path.write_text(old_key)
    adapter.set_flag("--api-token-file", key_path)
    restart_adapter(adapter)
    sandbox_id = Sandbox.create().sandbox_id

    set_client_tokens(cluster, old_key, new_key)
    key_path.write_text(new_key)
    restart_adapter(adapter) if IS_CONTROL else adapter.process.send_signal(signal.SIGHUP)
    time.sleep(RELOAD_SECONDS)
    print(f"the adapter's last log line: {adapter.log_path.read_text().splitlines()[-1]}")
    check_equal(get_list_status(adapter, new_key), 200, "step 2: status with the new key")
    check_equal(get_list_status(adapter, old_key), 401, "step 2: status with the old key")

    set_client_tokens(cluster, new_key)
    statuses = [get_list_status(adapter, key) for key in (new_key, old_key)]
    check_equal(statuses, [200, 401], "step 3: statuses with the new and the old key")
    output = capture_result(lambda: Sandbox.connect(sandbox_id, api_key=new_key).commands.run("echo ok").stdout)
    check_equal(output, "ok\n", "step 3: a command with the new key")


run_case(check_token_rotation)
