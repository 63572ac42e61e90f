#!/usr/bin/env python3
"""A session that release 9804ebf created with an id that ends in `.versions` must be evictable on SeaweedFS.

Needs root, for a network namespace, and SeaweedFS 4 (WEED_PROGRAM, or `weed` in PATH).
Steps: on SeaweedFS, create the session "project.versions" without the check of its id, write, and drain its host.
Expected: the drain ends within 20 s.
--control names the session "project.version".
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, enter_network_namespace, run_case, wait_until
from harness.clients_support import SeaweedCluster
from harness.session_id_support import create_unchecked_session

SESSION_ID = "project.version" if "--control" in sys.argv else "project.versions"


def check_existing_id():
    enter_network_namespace()
    cluster = SeaweedCluster(1)
    try:
        # A new SeaweedFS answers no PUT for about 15 s.
        is_created = wait_until(lambda: cluster.call_api("POST", "sessions", {"id": "s1"}).status in (200, 201), 60)
        assert is_created, "no create has succeeded in 60 s"
        cluster.write_disk(create_unchecked_session(cluster, SESSION_ID), b"work")
        cluster.set_draining("host-1", True)
        is_drained = wait_until(lambda: cluster.is_host_drained("host-1"), 20, 0.5)
        figure = f"{SESSION_ID} is {cluster.get_session(SESSION_ID)['state']}"
        check_that(is_drained, "the drain ends", figure)
        print(*cluster.hosts["host-1"].log_path.read_text().splitlines()[-1:])
        return figure
    finally:
        cluster.remove_sockets()


run_case(check_existing_id)
