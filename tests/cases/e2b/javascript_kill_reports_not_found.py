#!/usr/bin/env python3
"""The JavaScript SDK's `kill` must not return false ("not found") for the live sandbox that it has killed.

Steps: stop the host agent with SIGTERM, call `kill`, and start the agent 40 s later.
Expected: true, or an error. With --control the agent keeps running. NODE_PATH must contain the npm package e2b.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, run_case

CLIENT_SOURCE = "require('e2b').Sandbox.kill(process.argv[1]).then(console.log, (error) => console.log(String(error)))"


def check_results():
    cluster = QemuCluster(1)
    identifiers, host = [Sandbox.create().sandbox_id for _ in range(3)], cluster.hosts["host-1"]
    if "--control" not in sys.argv:
        host.stop_process(signal.SIGTERM)
    clients = [
        subprocess.Popen(["node", "-e", CLIENT_SOURCE, it], stdout=subprocess.PIPE, text=True) for it in identifiers
    ]
    if "--control" not in sys.argv:
        time.sleep(40)
        host.start_process()
    for client in clients:
        result = client.communicate(timeout=90)[0].strip()
        check_that(result != "false", "kill returns true or fails", result)


run_case(check_results)
