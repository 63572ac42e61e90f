#!/usr/bin/env python3
"""An import must not give the tag `default` to a build that never had it.

docs/recovery.md, "Without an archive": later "unused templates" can be lost, and a replaced name "returns as the backup
has it". docs/cells.md: tags "return to those of cell 1's backup".
Steps: take a backup. Build "base" and "base:experimental", and create a session from the latter. Lose the replicas and
the archive, and import the backup. Create a session from "base".
Expected: the create fails, or the session has the image of "base".
With --control the backup follows the builds.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup

IS_CONTROL = "--control" in sys.argv


def build_template(cluster, name, content):
    image_path = cluster.directory / "disk.img"
    image_path.write_bytes(content)
    cluster.build_template(name, "--memory", "1MiB", "--disk", "1MiB", "--disk-image", image_path)


def check_import():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    backup_path = write_backup(cluster)
    build_template(cluster, "base", b"released")
    build_template(cluster, "base:experimental", b"untested")
    cluster.create_idle_session("trial", b"", template="base", tag="experimental")
    if IS_CONTROL:
        backup_path = write_backup(cluster)

    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    print(cluster.run_cli("template", "list").stdout)
    response = cluster.call_api("POST", "sessions", {"id": "work", "template": "base"})
    if response.status != 201:
        assert response.status in (400, 404), f"create of work: {response}"
        return f"the create got {response.status}"
    content = cluster.read_disk("work", 8).body
    check_equal(content, b"released", "the disk of a session from base:default")
    return f"the session has the image {content!r}"


run_case(check_import)
