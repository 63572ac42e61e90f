#!/usr/bin/env python3
"""No command of `fleet roll` may run on a host that a roll has already returned to service.

The command stands for "install updates, then reboot": it takes 6 s, and then the host's agent and VMs are killed and
the agent is started again. Each variant starts the same command line twice, in the same directory, 3 s apart:
  repeated     The first roll gets SIGTERM while its command runs; the command line is repeated, as runbook.md says.
  concurrent   The first roll is still running, as after a lost SSH connection or with two operators.
As soon as the host is `ready` again, a session is resumed on it and written. --control runs the roll only once.
Expected: the session keeps that write. The second roll may refuse to start, and the first may stop its command.
"""

import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, start_task, wait_until
from harness.operator_support import IS_CONTROL, spawn_cli

# The command requests the reboot through a file, and ends when that file is gone.
COMMAND = ["sh", "-c", 'sleep "$(cat duration)"; touch reboot-$$; while [ -e reboot-$$ ]; do sleep 0.05; done']


def serve_reboots(cluster, host, stop_event, vm_counts):
    while not stop_event.wait(0.05):
        for request_path in cluster.directory.glob("reboot-*"):
            vm_counts.append(len(host.list_vms()))
            host.crash_host()
            host.start_process()
            assert host.wait_until_ready(), f"{host.name} is not ready after its reboot"
            request_path.unlink()


def check_variant(variant):
    cluster = Cluster(2)
    host, stop_event, vm_counts = cluster.hosts["host-1"], threading.Event(), []
    cluster.create_idle_session("s1", b"old")
    reboot_task = start_task(serve_reboots, cluster, host, stop_event, vm_counts)
    (cluster.directory / "duration").write_text("6")
    arguments = ("fleet", "roll", "--only", host.name)
    rolls = [spawn_cli(cluster, "roll-1.txt", *arguments, command=COMMAND)]
    assert wait_until(lambda: "running the command" in rolls[0].read_log(), 20), rolls[0].read_log()
    time.sleep(3)
    if not IS_CONTROL:
        if variant == "repeated":
            rolls[0].send_signal(signal.SIGTERM)
            rolls[0].wait(30)
            (cluster.directory / "duration").write_text("0")  # The updates are already downloaded.
        rolls.append(spawn_cli(cluster, "roll-2.txt", *arguments, command=COMMAND))

    def is_ready():
        return cluster.get_host(host.name)["state"] == "ready"

    if not wait_until(is_ready, 15):  # The second roll refused to start while the first command ran.
        rolls.append(spawn_cli(cluster, "roll-3.txt", *arguments, command=COMMAND))
        assert wait_until(is_ready, 20), f"{host.name} is not ready: {rolls[-1].read_log()}"
    cluster.write_disk(cluster.resume_session("s1", host=host.name), b"new")
    time.sleep(7)
    stop_event.set()
    assert reboot_task.result() is None, reboot_task.result()
    print(f"{variant}: exit codes {[roll.wait(30) for roll in rolls]}, VMs on the host at each reboot {vm_counts}")
    response = cluster.read_disk("s1", 3)
    return not check_equal(response.body, b"new", f"{variant}: disk of the session")


def check_concurrent_rolls():
    return f"{sum(map(check_variant, ['repeated', 'concurrent']))} of 2 variants lost an acknowledged write"


run_case(check_concurrent_rolls)
