#!/usr/bin/env python3
"""A session that an earlier release created after the backup must keep its template in a restore.

Needs RELEASED_PROGRAM, the binary of 9804ebf or 0dd6cdd.
Steps: with that binary, build the template `early` and take the backup of the upgrade's step 1. Build `late`, and
create an idle and an unsaved session of each template. Follow steps 2 and 3 (with --roll also 4), and restore the
backup. With --no-upgrade the restore is the first start of the present binary.
Expected: each session has its data and names its template (docs/recovery.md, "Created").
The hosts have --eager-restore, except with --control.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case
from harness.data_support import build_random_template
from harness.operator_support import IS_CONTROL, install_binary
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import HostSupervisor, restore_backup
from harness.runner import BINARY
from harness.upgrade_support import replace_nodes, roll_fleet, stage_binary


def check_templates():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(2, SHORT_LEASE_FLAGS, NO_CHECKPOINT_FLAGS + ("" if IS_CONTROL else " --eager-restore"))
    images = {"early": build_random_template(cluster, "early", 4 * MIB)}
    backup_path = stage_binary(cluster)
    images["late"] = build_random_template(cluster, "late", 4 * MIB)
    for name in images:
        cluster.create_idle_session(f"{name}-idle", b"data", template=name, metadata={"owner": "alice"})
        cluster.create_session(f"{name}-unsaved", b"data", template=name, metadata={"owner": "alice"})
    if "--no-upgrade" in sys.argv:
        for host in cluster.hosts.values():
            host.stop_process()
        for node in cluster.coordinators:
            node.stop_process()
        install_binary(BINARY)
    else:
        replace_nodes(cluster, cluster.nodes[1:])
        time.sleep(5)
    if "--roll" in sys.argv:
        roll_fleet(cluster)
    HostSupervisor(cluster)
    restore_backup(cluster, backup_path)
    for name, image in images.items():
        for session_id in (f"{name}-idle", f"{name}-unsaved"):
            session = cluster.accept_rollback(session_id).json
            print(f"metadata of {session_id}: {session.get('metadata')}")
            check_that(cluster.read_disk(session_id, len(image)).body == b"data" + image[4:], f"{session_id} is intact")
            check_equal(session.get("template"), name, f"the template of {session_id}")
    check_equal(
        [it["name"] for it in cluster.call_api("GET", "templates").json["templates"]], list(images), "templates"
    )


run_case(check_templates)
