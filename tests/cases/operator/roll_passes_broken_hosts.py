#!/usr/bin/env python3
"""A roll whose command breaks each host must stop at the first one, and not break the whole fleet.

Steps: run three hosts with three sessions. Roll them with a command that restarts the agent with a faulty setting:
  --puts (default)  its store endpoint answers reads, and no PUT. The host reports `store_unreachable` after 55 s.
  --url             its --advertise-url has a closed loopback port. The leader records `unresponsive` within 12 s.
Expected: the roll exits with 1 after one host, and each session can be read and checkpointed afterwards.
With --control the command restarts the agent unchanged, and the roll exits with 0.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_equal, map_concurrently, run_case
from harness.network import allocate_port
from harness.operator_support import IS_CONTROL, spawn_cli


class ReadOnlyProxy(Proxy):
    """Discards a connection's data from its first PUT on."""

    def _filter_requests(self, chunks):
        is_discarding = False
        for chunk in chunks:
            is_discarding |= chunk.startswith(b"PUT ")
            if not is_discarding:
                yield chunk


def check_roll():
    cluster = Cluster(3)
    session_ids = [f"work-{index}" for index in range(3)]
    for session_id in session_ids:
        cluster.create_idle_session(session_id, b"old")
    command = ["sh", "-c", 'touch "$ROLL_HOST.restart"']
    roll, restart_count = spawn_cli(cluster, "roll.log", "fleet", "roll", "--step-timeout", "70s", command=command), 0
    while roll.poll() is None:
        for path in cluster.directory.glob("*.restart"):
            path.unlink()
            host, restart_count = cluster.hosts[path.stem], restart_count + 1
            host.stop_process(signal.SIGTERM)
            if "--url" in sys.argv and not IS_CONTROL:
                host.set_flag("--advertise-url", f"http://127.0.0.1:{allocate_port()}")
            elif not IS_CONTROL:
                host.set_flag("--s3-endpoint", ReadOnlyProxy(cluster.store.port).url)
            host.start_process()
        time.sleep(0.1)
    print(cluster.run_cli("fleet", "hosts").stdout)
    check_equal((roll.returncode, restart_count), (0, 3) if IS_CONTROL else (1, 1), "exit code and rolled hosts")

    def use_session(session_id):
        response = cluster.call_api("PUT", f"sessions/{session_id}/guest/disk?offset=0", b"new", timeout=45)
        return response if response.status != 200 else cluster.send_command(session_id, "checkpoint", timeout=45)

    failures = [response for response in map_concurrently(use_session, session_ids) if response.status != 200]
    check_equal(failures, [], "sessions that cannot be written and saved")
    status = cluster.run_cli("fleet", "status")
    print(cluster.run_cli("fleet", "hosts").stdout, status.stdout, status.stderr)
    return (
        f"the roll exits with {roll.returncode} after {restart_count} hosts; {len(failures)} of 3 sessions fail; "
        f"fleet status exits with {status.returncode}"
    )


run_case(check_roll, 240)
