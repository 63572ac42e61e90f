#!/usr/bin/env python3
"""An unrelated process whose /proc/PID/cmdline blocks must not keep an agent from adopting its VMs.

A read of that file blocks for as long as the process holds its memory map's lock, for example on a hung mount. Here a
FIFO is mounted over the file of a `sleep` process, in a private mount namespace, so that no other program is affected.

Steps: with a lease of 6 s and a host_lost_timeout of 9 s, write to a session. Start the unrelated process in `/`, as a
daemon would be. Restart the agent with SIGTERM, and wait 20 s. Needs root.
Expected: the agent becomes ready, and the session stays `active` and returns its data.
With --control the unrelated process has another working directory.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case
from harness.processes import enter_mount_namespace

START_SECONDS = 20


def check_agent_start():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    host, fifo_path = cluster.hosts["host-1"], cluster.directory / "blocked-cmdline"
    cluster.create_session("s1", b"data", memory_bytes=MIB, disk_bytes=MIB)
    unrelated = subprocess.Popen(["sleep", "120"], cwd=cluster.directory if "--control" in sys.argv else "/")
    enter_mount_namespace()
    os.mkfifo(fifo_path)
    subprocess.run(["mount", "--bind", fifo_path, f"/proc/{unrelated.pid}/cmdline"], check=True)

    host.stop_process(signal.SIGTERM)
    host.start_process()
    is_ready = host.wait_until_ready(START_SECONDS)
    check_that(
        is_ready,
        f"the agent is ready within {START_SECONDS} s",
        f"last log line: {host.log_path.read_text().splitlines()[-1]}",
    )
    session = cluster.get_session("s1")
    check_equal((session["state"], session["dead_reason"]), ("active", None), "state of the session")
    check_equal(cluster.read_disk("s1", 4, timeout=10).body, b"data", "its data")
    return f"agent ready: {is_ready}; host: {cluster.get_host(host.name)['state']}; session: {session['state']}"


run_case(check_agent_start)
