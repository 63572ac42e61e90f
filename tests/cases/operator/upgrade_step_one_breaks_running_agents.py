#!/usr/bin/env python3
"""The changelog's upgrade from 9804ebf must interrupt the service only while the nodes are stopped.

Needs RELEASED_PROGRAM, the binary of 9804ebf. With --qemu, RELEASED_GUEST names the guest inputs of that release.
Steps: run the released binary from an installed path. Follow steps 1 to 3 of the changelog, and after steps 1 and 3
resume a session, write to it, checkpoint it and evict it.
Expected: each request succeeds, and the session has the latest write.
With --install-first step 1 replaces the installed binary. The resume after it must then fail and name the cause,
because the running agent could not save that VM. The rest is the same.
"""

import os
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import harness.cluster
import harness.qemu
from harness import Cluster, QemuCluster, check_equal, check_that, run_case
from harness.operator_support import install_binary
from harness.runner import BINARY

IS_QEMU = "--qemu" in sys.argv


def use_session(cluster, expected_data, new_data):
    session = cluster.resume_session("work")
    if not IS_QEMU:
        check_equal(cluster.read_disk("work", 3).body, expected_data, "the saved write")
        cluster.write_disk(session, new_data)
    cluster.checkpoint_session("work")
    cluster.evict_session("work")


def check_upgrade():
    install_binary(os.environ["RELEASED_PROGRAM"])
    if IS_QEMU:
        harness.qemu.GUEST_DIRECTORY = Path(os.environ["RELEASED_GUEST"])
    cluster = QemuCluster(2, memory="256MiB") if IS_QEMU else Cluster(2)
    cluster.create_idle_session("work", b"" if IS_QEMU else b"old", **({"template": "base"} if IS_QEMU else {}))

    staged_path = shutil.copy(BINARY, harness.cluster.BINARY.with_name("sandplane.new"))
    if "--install-first" in sys.argv:
        install_binary(staged_path)
        response, saved_data = cluster.send_command("work", "resume", {}, timeout=30), b"old"
        check_that(response.status == 503 and b"restart the agent" in response.body, "the VM refuses", response)
    else:
        saved_data = b"new"
        use_session(cluster, b"old", saved_data)

    nodes = [*cluster.coordinators, *cluster.hosts.values()]
    for node in reversed(nodes):
        node.stop_process(signal.SIGTERM)
    install_binary(staged_path)
    for node in nodes:
        node.start_process()
    assert all(node.wait_until_ready() for node in nodes), "a node is not ready after the upgrade"
    use_session(cluster, saved_data, b"end")
    use_session(cluster, b"end", b"end")


run_case(check_upgrade, 300)
