#!/usr/bin/env python3
"""A command's stream must fail once its sandbox has been rolled back to another host.

Steps: run a command with timeout=0, and stop its host's agent with SIGSTOP. After the lease, accept the rollback, and
run another command through the same adapter.
Expected: the first command fails within 100 s, which is over three keepalive intervals. --control kills the agent
instead.
"""

import signal
import sys
from concurrent.futures import wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import SHORT_LEASE_FLAGS, QemuCluster, check_that, get_stdout, run_case, start_task, wait_until


def check_stream():
    cluster, sandbox = QemuCluster(2, coordinator_flags=SHORT_LEASE_FLAGS), Sandbox.create()
    cluster.checkpoint_session(sandbox.sandbox_id)
    handle = sandbox.commands.run("while echo running; do sleep 1; done", background=True, timeout=0)
    task = start_task(handle.wait)
    cluster.get_sandbox_host(sandbox).process.send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
    assert wait_until(lambda: cluster.get_session(sandbox.sandbox_id)["rollback_required"], 60), "the lease is valid"
    assert wait_until(lambda: cluster.accept_rollback(sandbox.sandbox_id).status == 200, 60), "the rollback failed"
    assert get_stdout(sandbox, "echo ok") == "ok\n", "the sandbox does not serve after its rollback"
    check_that(wait([task], 100).done, "the command of the replaced VM has failed", task)


run_case(check_stream, 400)
