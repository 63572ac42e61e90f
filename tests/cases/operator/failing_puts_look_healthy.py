#!/usr/bin/env python3
"""`fleet status` must report a store that fails every PUT, and a roll must not continue past such a host.

Steps: put the product's store on a tmpfs of 48 MiB, and fill that. Evict a session, and wait 75 s. Then roll the empty
host-2, with a command that restarts its agent.
Expected: `fleet status` exits with 1, host-1 is not `healthy`, and the roll does not put host-2 back in service.
With --control the tmpfs is not filled, and the session is saved.
"""

import contextlib
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case
from harness.operator_support import IS_CONTROL, spawn_cli
from harness.recovery_support import HostSupervisor


def check_failing_puts():
    cluster = Cluster(2, disk_sizes={"store": "48M"})
    HostSupervisor(cluster)
    with cluster.exclude_host("host-2"):
        cluster.create_session("work", os.urandom(MIB))
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            (cluster.store.data_directory / "filler").write_bytes(bytes(64 * MIB))
    cluster.send_command("work", "evict")
    time.sleep(5 if IS_CONTROL else 75)
    state, health = cluster.get_session("work")["state"], cluster.get_host("host-1")["health"]
    assert state == ("idle" if IS_CONTROL else "evicting"), f"the session is {state}"
    status = cluster.run_cli("fleet", "status")
    print(status.stdout, cluster.hosts["host-1"].log_path.read_text().splitlines()[-1])
    check_equal(status.returncode, 0 if IS_CONTROL else 1, "exit code of fleet status")
    check_equal(health == "healthy", IS_CONTROL, "host-1 is healthy")
    command = ["kill", str(cluster.hosts["host-2"].process.pid)]
    roll = spawn_cli(cluster, "roll.log", "fleet", "roll", "--only", "host-2", "--step-timeout", "20s", command=command)
    check_equal(roll.wait(), 0 if IS_CONTROL else 1, "exit code of fleet roll")
    return f"the session is {state}, host-1 is {health}, exit codes: status {status.returncode}, roll {roll.returncode}"


run_case(check_failing_puts)
