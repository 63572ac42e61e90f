#!/usr/bin/env python3
"""A command must continue across a migration "with each byte once" (sandboxes.md#live-migration), and a slow reader
"misses nothing" (e2b.md#command-output).

Steps: print 4,000,000 lines (31 MB) through the SDK, and then through `session exec`. Both clients read 2 MB/s. Drain
the host once each has 1 MB. With --restart-agent, restart the host's agent instead, and use only the SDK.
Expected: both clients get every line.
With --control no host is drained.
"""

import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import check_equal, check_that, run_case, start_task, wait_until
from harness.agent_support import IS_CONTROL, drain_host, start_cli, start_cluster

RESTARTS_AGENT = "--restart-agent" in sys.argv
LINE_COUNT = 4_000_000
EXPECTED_OUTPUT = "".join(f"{number}\n" for number in range(1, LINE_COUNT + 1))


def consume_chunk(chunks: list[str], chunk: str) -> None:
    chunks.append(chunk)
    time.sleep(len(chunk) / 2e6)


def check_output() -> str:
    cluster, figures = start_cluster(2), []

    def read_with_sdk(sandbox, chunks):
        return sandbox.commands.run(f"seq {LINE_COUNT}", on_stdout=partial(consume_chunk, chunks), timeout=0).exit_code

    def read_with_cli(sandbox, chunks):
        arguments = ["session", "exec", sandbox.sandbox_id, "seq", str(LINE_COUNT)]
        process = start_cli(cluster, *arguments, stdout=subprocess.PIPE, text=True)
        while chunk := process.stdout.read(100_000):
            consume_chunk(chunks, chunk)
        return process.wait()

    for read_output in [read_with_sdk] if RESTARTS_AGENT else [read_with_sdk, read_with_cli]:
        sandbox, chunks = Sandbox.create(), []
        task = start_task(read_output, sandbox, chunks)
        assert wait_until(lambda: sum(map(len, chunks)) > 1_000_000, 60, 0.01), "less than 1 MB after 60 s"
        if RESTARTS_AGENT:
            host = cluster.get_sandbox_host(sandbox)
            host.stop_process(signal.SIGTERM)
            host.start_process()
        elif not IS_CONTROL:
            drain_host(cluster, sandbox.sandbox_id)
        check_equal(task.result(), 0, f"the exit code in {read_output.__name__}")
        output = "".join(chunks)
        figures.append(f"{read_output.__name__} lost {len(EXPECTED_OUTPUT) - len(output)} bytes")
        check_that(output == EXPECTED_OUTPUT, f"the {len(EXPECTED_OUTPUT)} bytes of output", figures[-1])
        sandbox.kill()
    return ", ".join(figures)


run_case(check_output)
