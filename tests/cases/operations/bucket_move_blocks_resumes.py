#!/usr/bin/env python3
"""Idle sessions must resume between `fleet store seal` and `open`.

docs/runbook.md, "Moving to another bucket": only "saves, creates and deletes wait", and the step is "Restart each
replica".
Steps: evict a session, seal, copy the bucket, and restart each replica in turn with the new endpoint, without waiting
for `/readyz`. Restart the agent likewise. Once all nodes are ready, resume the session.
Expected: the resume succeeds within 40 s, before `open`.
With --control each replica is ready before the next one restarts.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.move_support import run_store_command, start_store_copy
from harness.operations_support import SIZES
from harness.operator_support import IS_CONTROL
from harness.recovery_support import get_problems


def check_resume():
    cluster = Cluster(1)
    cluster.create_idle_session("work", b"saved", **SIZES)
    run_store_command(cluster, "seal")
    new_store = start_store_copy(cluster)
    for node in cluster.nodes[1:]:
        node.stop_process(signal.SIGTERM)
        node.set_flag("--s3-endpoint", new_store.url)
        node.start_process()
        assert not IS_CONTROL or node.wait_until_ready(), f"{node.name} is not ready"
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "a node is not ready with the new endpoint"
    check_equal(cluster.read_disk("work", 5, timeout=40).body, b"saved", "a read of the idle session before open")
    print("problems:", get_problems(cluster))
    run_store_command(cluster, "open")
    assert cluster.read_disk("work", 5).body == b"saved", "the session is unreadable after open"


run_case(check_resume)
