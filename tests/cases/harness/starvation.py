"""`chaos` at a low priority, on four cores that it shares with 16 busy loops."""

import json
import os
import subprocess

from .checks_support import IS_CONTROL
from .runner import BINARY

CORE_COUNT = 4
BUSY_LOOP_COUNT = 16
NICENESS = 14
CHAOS_ARGUMENTS = ["--seed", "814", "--faults", "kill_coordinator,kill_store,kill_vm", "--duration", "3m", "--json"]


class StartupError(Exception):
    """`chaos` failed before its first round. The message is its standard error."""


def run_starved_chaos(core_group: int, niceness: int = NICENESS) -> dict:
    """Return the report of one run. core_group selects the cores: 0 is the last four, and 1 the four before them."""
    cores = sorted(os.sched_getaffinity(0), reverse=True)
    cores = cores[core_group * CORE_COUNT :][:CORE_COUNT] or cores[:CORE_COUNT]
    taskset_argv = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    # The condition ends a loop even if this process is killed.
    loop_argv = [*taskset_argv, "bash", "-c", f"while kill -0 {os.getpid()}; do :; done"]
    loops = [subprocess.Popen(loop_argv) for _ in range(0 if IS_CONTROL else BUSY_LOOP_COUNT)]
    result = subprocess.run(
        [*taskset_argv, "nice", "-n", str(niceness), BINARY, "chaos", *CHAOS_ARGUMENTS], capture_output=True, text=True
    )
    for loop in loops:
        loop.kill()
        loop.wait()
    print(result.stderr)
    if not result.stdout:
        assert result.returncode == 1, f"chaos exited with {result.returncode} before its first round"
        raise StartupError(result.stderr)
    return json.loads(result.stdout)


def describe_report(report):
    return (
        f"{report['round_count']} rounds, {report['history']['verified_answer_count']} verified answers, "
        f"settled within {report['max_settling_seconds']:.0f} s; failure: {report['failure']}"
    )
