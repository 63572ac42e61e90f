#!/usr/bin/env python3
"""The scrub must not store the packs of a collected template again.

Steps: read a template's pages in a session, and evict it. Delete the session and the template, and wait until
the build is collected. Drain the host.
Expected: `repaired_objects` stays 0, because the store has lost nothing. With --control the template is kept.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, wait_until
from harness.data_support import IS_CONTROL, build_random_template


def check_scrub_of_deleted_template() -> str:
    cluster = Cluster(1, "--sweep-interval 3s")
    data = build_random_template(cluster, "base", MIB)
    cluster.create_session("s1", template="base")
    assert cluster.read_disk("s1", MIB).body == data, "s1 lacks the template's data"
    cluster.evict_session("s1")
    assert cluster.call_api("DELETE", "sessions/s1").status == 204, "DELETE did not give 204"
    if not IS_CONTROL:
        assert cluster.run_cli("template", "delete", "base").returncode == 0, "template delete has failed"
        assert wait_until(lambda: not cluster.list_objects("templates"), 60), "the build is not collected"
    cluster.set_draining("host-1", True)
    assert wait_until(lambda: cluster.is_host_drained("host-1"), 60), "host-1 is not drained"
    repair_count = cluster.get_metrics(cluster.hosts["host-1"])["sandplane_host_repaired_objects_total"]
    check_equal(repair_count, 0, "repaired objects")
    return f"{repair_count:.0f} repairs"


run_case(check_scrub_of_deleted_template)
