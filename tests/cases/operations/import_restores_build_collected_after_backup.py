#!/usr/bin/env python3
"""An import must not register a template build that was replaced and collected after the backup.

Steps: build the template `base`, and take a backup. Build it again, and wait until the former build is collected. Lose
the replicas and the archive, and import the backup. Create a session from `base`. Then build the template again, as
docs/recovery.md says.
Expected: the create is refused with a 4xx, or its session is readable. `fleet verify` exits with 0 after the new build.
With --control the former build keeps a second tag, so it is not collected.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case, wait_until
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup
from harness.region_support import IS_CONTROL, Endpoint


def check_import():
    cluster = Cluster(1, f"{SHORT_LEASE_FLAGS} --sweep-interval 2s")
    endpoint = Endpoint(cluster, cluster.coordinators[0])
    HostSupervisor(cluster)
    endpoint.build_template("base", b"first")
    former_paths = cluster.list_objects("templates%2F")
    if IS_CONTROL:
        assert cluster.run_cli("template", "tag", "base", "former").returncode == 0, "template tag"
    backup_path = write_backup(cluster)
    endpoint.build_template("base", b"later")
    assert IS_CONTROL or wait_until(lambda: not any(map(Path.exists, former_paths)), 30), "the build is not collected"
    delete_archive(cluster)
    restore_backup(cluster, backup_path)

    response = cluster.call_api("POST", "sessions", {"id": "work", "template": "base"})
    is_readable = response.status == 201 and cluster.read_disk("work", 5, timeout=10).body in (b"first", b"later")
    check_that(is_readable or 400 <= response.status < 500, "a create from the template", response)
    cluster.call_api("DELETE", "sessions/work")
    endpoint.build_template("base", b"again")
    time.sleep(10)
    result = cluster.verify_fleet()
    check_equal(result.returncode, 0, "exit code of fleet verify, five sweeps after a new build")
    print(result.stdout)


run_case(check_import)
