#!/usr/bin/env python3
"""A host whose data directory has become read-only must still finish a delete and a drain. Needs root.

Steps: create two sessions on one host, and mount its data directory read-only, in a private mount namespace. Delete one
session, and drain the host. Wait for 45 s.
Expected: the DELETE gives 204 once the VM's process has ended, and the host is `drained` once the other session is
saved and its process has ended (architecture.md: a drain always ends).
With --control the directory stays writable.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.leads_support import IS_CONTROL
from harness.processes import enter_mount_namespace


def check_read_only_disk():
    enter_mount_namespace()
    cluster = Cluster(2, coordinator_flags=SHORT_LEASE_FLAGS)
    host = cluster.hosts["host-1"]
    with cluster.exclude_host("host-2"):
        for session_id in ("deleted", "evicted"):
            cluster.create_session(session_id, b"data")
    if not IS_CONTROL:
        subprocess.run(["mount", "--bind", "-o", "ro", host.data_directory, host.data_directory], check=True)
    cluster.call_api("DELETE", "sessions/deleted")
    cluster.set_draining(host.name, True)
    wait_until(lambda: cluster.is_host_drained(host.name), 45, 0.5)
    deletion, description = cluster.call_api("DELETE", "sessions/deleted"), cluster.get_host(host.name)
    print(f"{len(host.list_vms())} VM processes; evicted is {cluster.get_session('evicted')['state']}; {description}")
    print(host.log_path.read_text().splitlines()[-1])
    check_that(deletion.status == 204, "the DELETE ends", deletion)
    check_that(description["state"] == "drained", "the drain ends", description["state"])
    check_that(cluster.read_disk("evicted", 4).body == b"data", "the evicted session has its data")
    return f"DELETE gives {deletion.status}; the host is {description['state']} and {description['health']}"


run_case(check_read_only_disk, host_options=["evict_on_drain"])
