#!/usr/bin/env python3
"""A drain or a restart of the host agent must not lose a running command's output or exit code.

Steps: run a command that prints 1 to 12, one line each second, and exits with 3. After 2 s either restart the host
agent with SIGTERM or drain the host. If the stream breaks, connect to the sandbox and then to the command: 12 s after
the restart, when the command has ended, and 3 s after the drain, while it still runs.
Expected: the streams together deliver all 12 lines and the exit code.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import CommandExitException, Sandbox
from harness import QemuCluster, capture_result, check_equal, check_that, run_case, start_task, wait_until

COMMAND = "for i in $(seq 12); do echo $i; sleep 1; done; exit 3"


def restart_agent(cluster, host):
    host.stop_process(signal.SIGTERM)
    host.start_process()
    assert host.wait_until_ready(), f"{host.name} is not ready after its restart"


def drain_host(cluster, host):
    cluster.set_draining(host.name, True)
    assert wait_until(lambda: cluster.is_host_drained(host.name), 40), f"{host.name} is not drained after 40 s"


def check_command_output():
    cluster, figures = QemuCluster(host_flags="--eviction-grace-period 1s"), []
    for operation, reconnect_delay in ((restart_agent, 12), (drain_host, 3)):
        sandbox, chunks = Sandbox.create(), []
        handle = sandbox.commands.run(COMMAND, background=True, timeout=0)
        reader = start_task(handle.wait, on_stdout=chunks.append)
        time.sleep(2)
        operation(cluster, cluster.get_sandbox_host(sandbox))
        result = capture_result(reader.result, 25)
        if not isinstance(result, CommandExitException):
            print(f"{operation.__name__}: the stream ended with {result!r}")
            capture_result(sandbox.connect)
            time.sleep(reconnect_delay)
            result = capture_result(
                lambda: sandbox.commands.connect(handle.pid, timeout=25).wait(on_stdout=chunks.append)
            )
        missing_lines = sorted(set(range(1, 13)) - set(map(int, "".join(chunks).split())))
        exit_code = getattr(result, "exit_code", None)
        check_equal(missing_lines, [], f"{operation.__name__}: missing lines")
        check_that(exit_code == 3, f"{operation.__name__}: exit code is 3", repr(result))
        figures.append(f"{operation.__name__}: {len(missing_lines)} of 12 lines lost, exit code {exit_code}")
        sandbox.kill()
    return "; ".join(figures)


run_case(check_command_output)
