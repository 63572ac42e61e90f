#!/usr/bin/env python3
"""The JavaScript SDK must not report a live sandbox as not found.

Steps: stop the host agent with SIGTERM, as an upgrade does; the VM keeps running. Call `commands.run`,
`commands.connect`, `pty.create` and `isRunning`. Start the agent again, and run a command.
Expected: no call gives SandboxNotFoundError, which is the error for a killed sandbox, and `isRunning` is true or fails.
With --control the agent keeps running. NODE_PATH must contain the npm package e2b (examples/e2b/node_modules).
"""

import json
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, get_stdout, run_case, wait_until

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = """
const { Sandbox } = require('e2b')
async function main() {
  const sandbox = await Sandbox.connect(process.argv[1])
  const handle = await sandbox.commands.run('sleep 900', { background: true, timeoutMs: 0 })
  await handle.disconnect()
  console.log('connected')
  await new Promise((resolve) => process.stdin.once('data', resolve))
  const calls = {
    'commands.run': async () => (await sandbox.commands.run('echo ok')).stdout,
    'commands.connect': async () => (await sandbox.commands.connect(handle.pid)).pid,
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
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    host = cluster.get_sandbox_host(sandbox)
    argv = ["node", "-e", CLIENT_SOURCE, sandbox.sandbox_id]
    client = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert client.stdout.readline() == "connected\n", "the JavaScript client did not connect"
    if not IS_CONTROL:
        host.stop_process(signal.SIGTERM)
    results = json.loads(client.communicate("continue\n", 90)[0])
    print(f"Python's commands.run: {get_stdout(sandbox, 'echo ok')!r:.120}")
    if not IS_CONTROL:
        host.start_process()
    assert wait_until(lambda: get_stdout(sandbox, "echo ok") == "ok\n", 30, 0.5), "the sandbox did not survive"
    is_running = results.pop("isRunning")
    check_that(is_running is not False, "isRunning is true or fails", is_running)
    for name, result in results.items():
        check_that("SandboxNotFoundError" not in str(result), f"{name} does not report a missing sandbox", result)


run_case(check_errors)
