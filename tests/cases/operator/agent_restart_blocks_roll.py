#!/usr/bin/env python3
"""An interrupted roll must continue although the agent of the draining host has restarted meanwhile.

Steps: write to a session, block the store, and start `fleet roll --step-timeout 3s`, whose drain times out. Unblock the
store and restart the agent, as the runbook of SandplaneStoreErrors says. Repeat the command line.
Expected: "After an interruption or a failure, repeat the command line to continue": it exits with 0, and the host is
ready. No other client has drained or undrained it.
With --control the agent is not restarted. With --whole-store the replicas cannot reach the store either, so the
outcome of the drain request is unknown.
"""

import json
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.runner import BINARY


def check_roll():
    cluster = Cluster(1, proxy_store=True)
    host, state_path = cluster.hosts["host-1"], cluster.directory / "roll.json"
    cluster.create_session("work", b"data")
    argv = [BINARY, "fleet", "roll", "--coordinators", ",".join(node.url for node in cluster.coordinators)]
    argv += ["--api-token-file", cluster.get_token_path("operator"), "--state-file", state_path]
    argv += ["--step-timeout", "3s", "--no-restart", "--", "true"]

    host.store_proxy.is_blocked = True
    if "--whole-store" in sys.argv:
        cluster.store.process.send_signal(signal.SIGSTOP)
    result = subprocess.run(argv, capture_output=True, text=True, timeout=60)
    cluster.store.process.send_signal(signal.SIGCONT)
    host.store_proxy.is_blocked = False
    expected_error = "the outcome is unknown" if "--whole-store" in sys.argv else "the drain took over"
    assert expected_error in result.stderr, f"the first roll: {result.stderr}"
    step = json.loads(state_path.read_text())["hosts"][host.name]["step"]
    assert step == "drain", f"the first roll stopped at step={step}"
    assert cluster.get_host(host.name)["state"] in ("draining", "drained"), "the drain request had no effect"
    if "--control" not in sys.argv:
        host.stop_process(signal.SIGTERM)
        host.start_process()
        assert host.wait_until_ready(), "the agent is not ready"
    assert wait_until(lambda: cluster.is_host_drained(host.name), 30), "the host is not drained"

    result = subprocess.run(argv, capture_output=True, text=True, timeout=60)
    figure = f"the repeated roll exited with {result.returncode}"
    if not check_equal(result.returncode, 0, f"the repeated roll ({result.stderr.strip()[:330]})"):
        state = json.loads(state_path.read_text())
        state["hosts"][host.name] = {"step": "start"}
        state_path.write_text(json.dumps(state))
        exit_code = subprocess.run(argv, capture_output=True, timeout=60).returncode
        figure += f", and with {exit_code} after the edit that its message advises"
    check_equal(cluster.get_host(host.name)["state"], "ready", "the host's state after the roll")
    return f"{figure}; the host is {cluster.get_host(host.name)['state']}"


run_case(check_roll)
