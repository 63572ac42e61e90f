#!/usr/bin/env python3
"""`fleet roll` must wait until a restarted agent sends heartbeats (runbook.md, "Rolling the fleet").

Steps: roll three hosts with a command that restarts the agent. Each new agent reaches the replicas through a proxy that
passes its registration and closes its streams, so none gets a lease. That stands for any update after which an agent
registers and then fails.
Expected: the roll stops at the first host with exit code 1, and the other two keep their leases.
With --control the proxies pass the streams, and the roll must succeed.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_equal, run_case, wait_until
from harness.operator_support import IS_CONTROL, spawn_cli

# The case restarts the agent that the file `request` names, and then removes the file.
SCRIPT = (
    'echo "$ROLL_HOST" > next && mv next request; '
    "for _ in $(seq 300); do [ -e request ] || exit 0; sleep 0.1; done; exit 1"
)


def refuse_stream(chunk):
    if b"/stream " in chunk.partition(b"\r\n")[0] and not IS_CONTROL:
        raise ConnectionResetError


def check_roll():
    cluster = Cluster(3)
    proxies = [Proxy(node.port) for node in cluster.coordinators]
    for proxy in proxies:
        proxy.request_observer = refuse_stream
    request_path, restarted_names = cluster.directory / "request", []
    roll = spawn_cli(cluster, "roll.txt", "fleet", "roll", "--step-timeout", "20s", command=["sh", "-c", SCRIPT])
    while wait_until(lambda: request_path.exists() or roll.poll() is not None, 60) and request_path.exists():
        host = cluster.hosts[request_path.read_text().strip()]
        host.stop_process(signal.SIGTERM)
        host.set_flag("--coordinators", ",".join(proxy.url for proxy in proxies))
        host.start_process()
        restarted_names.append(host.name)
        request_path.unlink()
    exit_code = roll.wait(10)
    leased_count = sum(host.wait_until_ready(3) for host in cluster.hosts.values())
    check_equal(
        (exit_code, leased_count), (0, 3) if IS_CONTROL else (1, 2), "the exit code and the number of leased hosts"
    )
    return (
        f"exit code {exit_code}, {roll.read_log().splitlines()[-1][:60]!r}, "
        f"restarted {restarted_names}, {leased_count} of 3 hosts have a lease"
    )


run_case(check_roll)
