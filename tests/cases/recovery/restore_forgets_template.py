#!/usr/bin/env python3
"""A restore must keep a template that was built after its backup.

Steps: take a backup and build the template "base", as steps 1 and 5 of the changelog's upgrade do. Restore the backup
as docs/recovery.md says. Create a session from "base", and build another image under that name.
Expected: the create gives 201, and the session keeps the first image (sandboxes.md: a rebuild changes only new
sessions). With --control the backup follows the build.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.recovery_support import HostSupervisor, restore_backup, write_backup


def check_restore():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    backup_path, image_path = write_backup(cluster), cluster.directory / "image"
    image_path.write_bytes(b"first")
    cluster.build_template("base", "--disk-image", image_path)
    if "--control" in sys.argv:
        backup_path = write_backup(cluster)
    restore_backup(cluster, backup_path)
    print(f"fleet verify: exit code {cluster.verify_fleet().returncode}; objects: {len(cluster.list_objects('base'))}")
    status = cluster.call_api("POST", "sessions", {"id": "work", "template": "base"}).status
    check_equal(status, 201, "the create from the template")
    image_path.write_bytes(b"other")
    cluster.build_template("base", "--disk-image", image_path)
    cluster.evict_session("work")
    check_equal(cluster.read_disk("work", 5).body, b"first", "the session's disk after the rebuild")


run_case(check_restore)
