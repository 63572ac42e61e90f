#!/usr/bin/env python3
"""An import must not register a template build whose collection after the backup has deleted only its packs.

Steps: build the template `base`, and take a backup. Make the file of its manifest immutable, so that the store fails to
delete it. Build the template again, and wait until the former packs are collected. Lose the replicas and the archive,
import the backup, and build the template again, as docs/recovery.md says. Needs root.
Expected: `fleet verify` exits with 0. With --control the manifest is deleted too.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup
from harness.region_support import IS_CONTROL, Endpoint


def check_import() -> None:
    cluster = Cluster(1, f"{SHORT_LEASE_FLAGS} --sweep-interval 2s")
    endpoint = Endpoint(cluster, cluster.coordinators[0])
    HostSupervisor(cluster)
    endpoint.build_template("base", b"first")
    former_paths = cluster.list_objects("templates%2F")
    [manifest_path] = [path for path in former_paths if path.name.endswith(".manifest")]
    deleted_paths = [path for path in former_paths if IS_CONTROL or path != manifest_path]
    backup_path = write_backup(cluster)
    subprocess.run(["chattr", "-i" if IS_CONTROL else "+i", manifest_path], check=True)
    try:
        endpoint.build_template("base", b"later")
        assert wait_until(lambda: not any(map(Path.exists, deleted_paths)), 30), "the packs are not collected"
        delete_archive(cluster)
    finally:
        subprocess.run(["chattr", "-i", manifest_path], capture_output=True)
    restore_backup(cluster, backup_path)
    endpoint.build_template("base", b"again")
    time.sleep(10)
    result = cluster.verify_fleet()
    print(result.stdout)
    check_equal(result.returncode, 0, "exit code of fleet verify, five sweeps after a new build")


run_case(check_import)
