#!/usr/bin/env python3
"""A tenant's template hides the public one of its name (deploy.md: Names and isolation), also after an import.

Steps: build the public template `base` and a tenant's own `base`, and take a backup. Build the tenant's again, and wait
until its former build is collected. Lose the replicas and the archive, and import the backup. As the tenant, create a
session from `base`.
Expected: the create is refused, or its session has a disk of the tenant's template.
With --control the tenant's template is built only once.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup
from harness.region_support import IS_CONTROL, Endpoint


def check_import() -> str:
    cluster = Cluster(1, f"{SHORT_LEASE_FLAGS} --sweep-interval 2s")
    endpoint = Endpoint(cluster, cluster.coordinators[0])
    HostSupervisor(cluster)
    key = endpoint.create_tenant("acme")
    endpoint.build_template("base", b"acme-1", "--tenant", "acme")
    former_paths = cluster.list_objects("templates%2F")
    assert former_paths, "the build has no objects"
    endpoint.build_template("base", b"public")
    backup_path = write_backup(cluster)
    if not IS_CONTROL:
        endpoint.build_template("base", b"acme-2", "--tenant", "acme")
        assert wait_until(lambda: not any(map(Path.exists, former_paths)), 30), "the build is not collected"
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    assert wait_until(lambda: endpoint.call_api("GET", "tenant", token=key).status == 200, 30), "the key is refused"

    response = endpoint.call_api("POST", "sessions", {"id": "work", "template": "base"}, token=key)
    disk = endpoint.read_disk("work", 6, key).body if response.status == 201 else None
    check_that(disk in (None, b"acme-1", b"acme-2"), "the session has no disk of another template", disk)
    return f"status={response.status}, disk={disk}"


run_case(check_import)
