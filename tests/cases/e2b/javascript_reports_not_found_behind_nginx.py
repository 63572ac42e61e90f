#!/usr/bin/env python3
"""Behind nginx, the JavaScript SDK must not report a live sandbox as not found while the adapter restarts.

Steps: connect through nginx with the settings of docs/e2b.md, and stop the adapter with SIGTERM.
Call `commands.run`, `pty.create` and `isRunning`. Start the adapter again, and run a command.
Expected: no call gives SandboxNotFoundError, and `isRunning` is true or fails, also in Python.
With --control the adapter keeps running. With --default-nginx the settings are omitted, and the case fails.
NODE_PATH must contain the npm package e2b (examples/e2b/node_modules).
"""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import (
    QemuCluster,
    capture_result,
    check_that,
    get_stdout,
    nginx_support,
    run_case,
    send_request,
    wait_until,
)

IS_CONTROL = "--control" in sys.argv
MANUAL_PATH = Path(__file__).resolve().parents[3] / "docs/e2b.md"
CLIENT_SOURCE = """
const { Sandbox } = require('e2b')
async function main() {
  const sandbox = await Sandbox.connect(process.argv[1])
  console.log('connected')
  await new Promise((resolve) => process.stdin.once('data', resolve))
  const calls = {
    'commands.run': async () => (await sandbox.commands.run('echo ok')).stdout,
    'pty.create': async () => (await sandbox.pty.create({ cols: 80, rows: 24, onData() {} })).pid,
    isRunning: () => sandbox.isRunning(),
  }
  const results = {}
  for (const [name, call] of Object.entries(calls)) {
    results[name] = await call().catch((error) => `${error.name}: ${error.message}`)
  }
  console.log(JSON.stringify(results))
  process.exit(0)
}
main()
"""


def check_errors():
    cluster = QemuCluster(1)
    if "--default-nginx" not in sys.argv:
        settings = MANUAL_PATH.read_text().partition("```nginx\n")[2].partition("```")[0]
        settings = settings.replace("{", "{{").replace("}", "}}")
        nginx_support.NGINX_CONFIG = nginx_support.NGINX_CONFIG.replace("location /", settings + "location /")
    port = nginx_support.start_nginx(cluster.directory / "nginx", cluster.adapter.url, "1.1")
    assert wait_until(lambda: send_request(port, "GET", "/healthz").status == 200, 20), "no nginx after 20 s"
    os.environ["E2B_API_URL"] = os.environ["E2B_SANDBOX_URL"] = f"http://127.0.0.1:{port}"
    sandbox = Sandbox.create()
    argv = ["node", "-e", CLIENT_SOURCE, sandbox.sandbox_id]
    client = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert client.stdout.readline() == "connected\n", "the JavaScript client did not connect"
    if not IS_CONTROL:
        cluster.adapter.stop_process(signal.SIGTERM)
    results = json.loads(client.communicate("continue\n", 90)[0])
    results["Python's is_running"] = capture_result(sandbox.is_running)
    if not IS_CONTROL:
        cluster.adapter.start_process()
    assert wait_until(lambda: get_stdout(sandbox, "echo ok") == "ok\n", 30, 0.5), "the sandbox did not survive"
    for name, result in results.items():
        is_correct = result is not False and "SandboxNotFoundError" not in str(result)
        check_that(is_correct, f"{name} reports no missing or stopped sandbox", repr(result))


run_case(check_errors)
