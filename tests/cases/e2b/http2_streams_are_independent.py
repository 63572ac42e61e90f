#!/usr/bin/env python3
"""Over HTTP/2, unread handles must block no other call, and a cut upload must not look complete.

Steps: with TLS and each SDK, start commands that print 3 MiB each, and read none. After each, run a command in another
sandbox. Then read the handles in reverse order, run commands concurrently, and cut an upload.
Expected: every call succeeds with all its output, and the file keeps its contents.
NODE_PATH must contain the npm package e2b. Needs `openssl`.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, get_stdout, map_concurrently, run_case
from harness.nginx_support import connect_sdk_with_tls

HANDLE_COUNT, THREAD_COUNT = 5, 20
JAVASCRIPT_SOURCE = """
const sleep = require("node:timers/promises").setTimeout;
require("e2b").Sandbox.create().then(async (sandbox) => {
  const handles = [], lengths = new Set();
  for (let index = 0; index < 5; index++) {
    handles.unshift(await sandbox.commands.run("head -c 3M /dev/zero", { background: true, timeoutMs: 0 }));
    await sandbox.commands.run("true");
  }
  for (const handle of handles) lengths.add((await handle.wait()).stdout.length);
  await Promise.all(Array.from({ length: 20 }, () => sandbox.commands.run("true")));
  await sandbox.files.write("file", "intact");
  const stream = new ReadableStream({
    start: (controller) => controller.enqueue(new Uint8Array(1 << 20)),
    pull: (controller) => sleep(3000).then(() => controller.error(new Error("cut"))),
  });
  await sandbox.files.write("file", stream, { useOctetStream: true }).catch(() => sleep(3000));
  console.log(...lengths, (await sandbox.files.read("file")).slice(0, 10));
});
"""


def run_echo(sandbox: Sandbox) -> object:
    """Repeat a command that the SDK's connection pool cancels before sending it, when two handshakes race."""
    for _ in range(3):
        output = get_stdout(sandbox, "echo ok")
        if "client error (Canceled): ALPN upgraded to HTTP/2" not in str(output):
            break
    return output


def check_streams() -> None:
    connect_sdk_with_tls(QemuCluster(1))
    sandbox, other_sandbox, handles = Sandbox.create(), Sandbox.create(), []
    for count in range(1, HANDLE_COUNT + 1):
        handles.append(sandbox.commands.run("head -c 3M /dev/zero", background=True, timeout=0))
        time.sleep(2)
        if not check_equal(get_stdout(other_sandbox, "echo ok"), "ok\n", f"a command beside {count} unread handles"):
            return
    check_equal({len(handle.wait().stdout) for handle in reversed(handles)}, {3 * MIB}, "the lengths of the outputs")
    results = map_concurrently(lambda _: {run_echo(sandbox) for _ in range(5)}, range(THREAD_COUNT))
    check_equal(set().union(*results), {"ok\n"}, "the outputs of concurrent commands")
    result = subprocess.run(["node", "-e", JAVASCRIPT_SOURCE], capture_output=True, text=True)
    check_equal(result.stdout or result.stderr, f"{3 * MIB} intact\n", "JavaScript: the lengths, and the file")


run_case(check_streams, 300)
