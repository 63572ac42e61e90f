#!/usr/bin/env python3
"""A failed `create` or `kill` must return to a JavaScript caller whose `requestTimeoutMs` exceeds a day.

Steps: stop the host agent with SIGTERM, call both with `requestTimeoutMs: 2 ** 31 - 1`, and start the agent 40 s later.
Expected: each call returns or fails within 60 s of that start. --control uses 3,600,000 ms.
--user-agent checks instead that `kill` with another `User-Agent` does not return false.
NODE_PATH must contain the npm package e2b.
"""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, run_case, wait_until

IS_CONTROL, HAS_USER_AGENT = "--control" in sys.argv, "--user-agent" in sys.argv
if HAS_USER_AGENT:
    OPTIONS = {"headers": {} if IS_CONTROL else {"User-Agent": "my-app/1.0"}}
else:
    OPTIONS = {"requestTimeoutMs": 3_600_000 if IS_CONTROL else 2**31 - 1}
CLIENT_SOURCE = """
const [method, argument, options] = process.argv.slice(1)
require('e2b').Sandbox[method](argument, JSON.parse(options))
  .then((result) => result.sandboxId ?? result, (error) => error.name)
  .then((outcome) => { console.log(outcome); process.exit(0) })
"""


def check_calls():
    cluster = QemuCluster(1)
    calls, host = [("kill", Sandbox.create().sandbox_id) for _ in range(2)], cluster.hosts["host-1"]
    if not HAS_USER_AGENT:
        calls += [("create", "base")] * 2
    host.stop_process(signal.SIGTERM)
    clients = [
        subprocess.Popen(["node", "-e", CLIENT_SOURCE, *call, json.dumps(OPTIONS)], stdout=subprocess.PIPE, text=True)
        for call in calls
    ]
    time.sleep(40)
    host.start_process()
    wait_until(lambda: all(client.poll() is not None for client in clients), 60, 0.5)
    for (method, _), client in zip(calls, clients, strict=True):
        client.kill()
        outcome = client.communicate()[0].strip() or "still pending"
        check_that(outcome not in ("still pending", "false"), f"{method} succeeds or fails", outcome)


run_case(check_calls, 240)
