#!/usr/bin/env python3
"""Replacing the binary with install(1) must not change the VMs that a running agent starts.

Steps: run a cluster from an installed binary, and save a session. Replace the file as step 1 of the rolling upgrade in
docs/deploy.md does, with SANDPLANE_OTHER_BIN, or else with a copy. Resume the session, and create another.
Expected: both work, and their VMs run the agent's executable.
--control does not replace the file. With a build of 0dd6cdd as SANDPLANE_OTHER_BIN the resume fails too.
"""

import os
import sys
from pathlib import Path

OTHER_BINARY = os.environ.get("SANDPLANE_OTHER_BIN")  # Importing the harness removes the variable.

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case
from harness.operator_support import IS_CONTROL, install_binary
from harness.runner import BINARY


def check_replaced_binary():
    install_binary(BINARY)
    cluster = Cluster(1)
    host = cluster.hosts["host-1"]
    cluster.create_idle_session("s1", b"data")
    if not IS_CONTROL:
        install_binary(OTHER_BINARY or BINARY)
    read, create = cluster.read_disk("s1", 4), cluster.call_api("POST", "sessions", {"id": "s2"})
    check_that(read.body == b"data", "the resumed session has its data", read)
    check_that(create.status == 201, "the create succeeds", create)

    def get_inode(pid):
        return os.stat(f"/proc/{pid}/exe").st_ino

    other_count = sum(get_inode(pid) != get_inode(host.process.pid) for pid in host.list_vms())
    check_equal(other_count, 0, "number of VMs that run another executable than their agent")
    return f"read: {read.status}; create: {create.status}; {other_count} VMs run the replacement"


run_case(check_replaced_binary)
