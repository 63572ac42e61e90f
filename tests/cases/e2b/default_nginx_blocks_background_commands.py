#!/usr/bin/env python3
"""Behind nginx with its default settings, a command's stream must deliver its events when they occur.

Steps: with each SDK, start `sleep 20` in the background, and create a terminal with a timeout of 20 s.
Expected: each call returns within 10 s. --control sets `proxy_buffering off`, which `X-Accel-Buffering: no` also does.
--http-1.1 sets `proxy_http_version 1.1`, as e2b.md advises for TLS. NODE_PATH must contain the npm package e2b.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import PtySize, Sandbox
from harness import QemuCluster, capture_result, check_that, run_case, send_request, wait_until
from harness.nginx_support import start_nginx

SETTINGS = ("1.1" if "--http-1.1" in sys.argv else "1.0") + ("; proxy_buffering off" if "--control" in sys.argv else "")
CLIENT_SOURCE = """
const { Sandbox } = require('e2b')
async function main() {
  const sandbox = await Sandbox.connect(process.argv[1])
  const calls = {
    'commands.run': () => sandbox.commands.run('sleep 20', { background: true }),
    'pty.create': () => sandbox.pty.create({ cols: 80, rows: 24, onData() {}, timeoutMs: 20000 }),
  }
  for (const [name, call] of Object.entries(calls)) {
    const startTime = Date.now()
    const outcome = await call().then(() => 'a handle', (error) => error.name)
    console.log(JSON.stringify([`JavaScript ${name}`, (Date.now() - startTime) / 1000, outcome]))
  }
  process.exit(0)
}
main()
"""


def check_streams():
    cluster = QemuCluster(1)
    port = start_nginx(cluster.directory / "nginx", cluster.adapter.url, SETTINGS)
    assert wait_until(lambda: send_request(port, "GET", "/healthz").status == 200, 20), "no nginx after 20 s"
    os.environ.update(E2B_API_URL=f"http://127.0.0.1:{port}", E2B_SANDBOX_URL=f"http://127.0.0.1:{port}")
    sandbox, results = Sandbox.create(), []
    assert sandbox.commands.run("echo ok").stdout == "ok\n"
    client = subprocess.Popen(["node", "-e", CLIENT_SOURCE, sandbox.sandbox_id], stdout=subprocess.PIPE, text=True)
    for name, call in {
        "commands.run": lambda: sandbox.commands.run("sleep 20", background=True),
        "pty.create": lambda: sandbox.pty.create(PtySize(rows=24, cols=80), timeout=20),
    }.items():
        start_time, result = time.monotonic(), capture_result(call)
        outcome = type(result).__name__ if isinstance(result, Exception) else "a handle"
        results.append([f"Python {name}", time.monotonic() - start_time, outcome])
    results += map(json.loads, client.communicate(timeout=90)[0].splitlines())
    assert len(results) == 4, results
    for name, seconds, outcome in results:
        check_that(
            seconds < 10 and outcome == "a handle", f"{name} returns at once", f"{outcome} after {seconds:.1f} s"
        )


run_case(check_streams, 240)
