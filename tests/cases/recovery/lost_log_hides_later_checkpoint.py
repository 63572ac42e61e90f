#!/usr/bin/env python3
"""After a rollback of all replicas' disks, a later checkpoint of a recorded VM must not be ignored.

Steps: create s1 on host-1, and copy the replicas' directories. Write `new`, and checkpoint. Kill host-1 with its VM for
good, and put the copies back on all three replicas. Wait until host-1 is lost, and resume s1 with allow_rollback.
Expected: the cluster reports the lost log, or the read returns `new` (operations.md, Epoch alarms: only a VM that "has
stored nothing" leaves no evidence).
With --control the directories are copied after the checkpoint.
With --saved s1 also has a checkpoint before the copy. With --create s1 is created after the copy, and again after the
rollback.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.leads_support import IS_CONTROL, is_stored
from harness.recovery_support import copy_directories, roll_back_directories


def check_later_checkpoint():
    cluster, data = Cluster(2, f"{SHORT_LEASE_FLAGS} --sweep-interval 2s"), os.urandom(4096)
    is_created_again = "--create" in sys.argv
    with cluster.exclude_host("host-1"):
        cluster.create_idle_session("other", b"other")
    if is_created_again and not IS_CONTROL:
        copy_directories(cluster)
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", b"old")
    if "--saved" in sys.argv:
        cluster.checkpoint_session("s1")
    if not is_created_again and not IS_CONTROL:
        copy_directories(cluster)
    cluster.write_disk(session, data)
    cluster.checkpoint_session("s1")
    if IS_CONTROL:
        copy_directories(cluster)
    cluster.hosts["host-1"].crash_host()
    roll_back_directories(cluster)
    if is_created_again:
        print(f"the repeated create: {cluster.call_api('POST', 'sessions', {'id': 's1'}).status}")
    wait_until(lambda: cluster.get_host("host-1").get("state") == "lost", 30)
    # A refused create leaves no session to roll back.
    is_known = "epoch" in cluster.get_session("s1")
    response = cluster.accept_rollback("s1") if is_known else cluster.send_command("s1", "resume", {})
    print(f"resume: {str(response)[:250]}")
    content = cluster.read_disk("s1", len(data)).body if response.status == 200 else None
    if content is not None and content != data:
        cluster.write_disk(response.json, b"later", 1 << 20)
        cluster.checkpoint_session("s1")
    time.sleep(6)
    is_lost = any(cluster.get_metrics(node).get("sandplane_log_is_lost") for node in cluster.coordinators)
    figure = f"resume {response.status}; read {content and content[:3]!r}; log_is_lost={is_lost}"
    figure += f"; the checkpoint is stored: {is_stored(cluster, data)}"
    check_that(is_lost or content == data, "the loss is reported, or the checkpoint is read", figure)
    return figure


run_case(check_later_checkpoint)
