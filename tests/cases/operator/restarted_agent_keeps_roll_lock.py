#!/usr/bin/env python3
"""An interrupted `fleet roll` must continue once none of its commands is running.

Steps: roll three hosts on one machine with a command that restarts the host's agent in the background (`nohup ... &`,
all three standard streams redirected) and exits. After the command of host-1 has ended, while host-2 is draining,
interrupt the roll with SIGINT. Repeat the command line, as runbook.md says.
Expected: the repeated roll exits with 0, and every host is `ready`.
With --control the roll is not interrupted.
"""

import os
import shlex
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, list_descendants, read_arguments, run_case, wait_until
from harness.operator_support import IS_CONTROL, spawn_cli
from harness.runner import BINARY


def list_lock_holders():
    def has_lock(pid):
        return any(os.path.realpath(path).endswith(".json.lock") for path in Path(f"/proc/{pid}/fd").glob("*"))

    return [" ".join(read_arguments(pid)[1:4]) for pid in list_descendants() if has_lock(pid)]


def check_interrupted_roll():
    cluster = Cluster(3)
    for host in cluster.hosts.values():
        argv = shlex.join(map(str, (BINARY, *host.arguments)))
        script = f"kill {host.process.pid}; sleep 1; nohup {argv} </dev/null >>{host.log_path} 2>&1 &\n"
        (cluster.directory / f"restart-{host.name}").write_text(script)
    with cluster.exclude_host("host-1"), cluster.exclude_host("host-3"):
        cluster.create_session("s1", os.urandom(4 << 20))
    cluster.set_store_profile(upload_bandwidth=1_000_000)
    command = ["sh", "-c", 'sh "restart-$ROLL_HOST"']
    options = {"command": command, "preexec_fn": lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)}
    roll = spawn_cli(cluster, "roll-1.txt", "fleet", "roll", **options)
    assert wait_until(lambda: "host-2: draining" in roll.read_log(), 30), roll.read_log()
    if not IS_CONTROL:
        roll.send_signal(signal.SIGINT)
        roll.wait(10)
        time.sleep(10)
        print("holders of the lock:", list_lock_holders())
        roll = spawn_cli(cluster, "roll-2.txt", "fleet", "roll", **options)
    check_equal(roll.wait(60), 0, f"exit code of the roll ({roll.read_log().splitlines()[-1:]})")
    states = [cluster.get_host(name)["state"] for name in cluster.hosts]
    check_equal(states, ["ready"] * 3, "states of the hosts")
    return f"the roll exited with {roll.returncode}; the hosts are {states}"


run_case(check_interrupted_roll)
