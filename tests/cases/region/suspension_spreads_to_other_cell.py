#!/usr/bin/env python3
"""`cell sync` confirms the suspended keys that an unaffected cell knows (recovery.md: Suspended keys).

Steps: in a region of two cells with a key, run 0cb8704b (RELEASED_PROGRAM) and move cell 1 to a new bucket. Upgrade the
router and cell 1. Lose that bucket and the replicas of cell 1, recover it from the former bucket with
--abandon-timeline, and run `cell sync`. With --upgraded cell 2 is upgraded before the loss too.
Expected: the key works in both cells, and at the latest after `tenant confirm-key`.
With --control this release performs the move.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, check_that, run_case, wait_until
from harness.move_support import get_timeline, move_bucket
from harness.operations_support import erase_replicas, recover_cluster
from harness.operator_support import install_binary
from harness.recovery_support import HostSupervisor
from harness.region_support import IS_CONTROL, Region, describe_result, hash_key
from harness.runner import BINARY


def restart_nodes(nodes):
    for node in nodes:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        assert node.wait_until_ready(), f"{node.name} is not ready after its restart"


def upgrade_cell(cell):
    def count_upgrades():
        return sum(node.log_path.read_text().count("rules are upgraded") for node in cell.coordinators)

    previous_count = count_upgrades()
    restart_nodes(cell.nodes[1:])
    assert wait_until(lambda: count_upgrades() > previous_count, 30), "the rules are not upgraded after 30 s"


def check_keys():
    install_binary(os.environ["RELEASED_PROGRAM"])
    region = Region(1, coordinator_flags=SHORT_LEASE_FLAGS)
    first, second = region.cells[0], region.start_cluster()
    result = first.run_cli("cell", "add", ",".join(node.url for node in second.coordinators), *first.store_arguments)
    assert result.returncode == 0, describe_result(result)
    key = region.create_tenant("acme")
    cluster_id = first.call_api("GET", "cluster").json["id"]
    new_store = None if IS_CONTROL else move_bucket(first)
    install_binary(BINARY)
    restart_nodes([region.node])
    upgrade_cell(first)
    if "--upgraded" in sys.argv:
        upgrade_cell(second)
    new_store = new_store or move_bucket(first)

    lost_timeline = get_timeline(first)
    erase_replicas(first)
    new_store.stop_process()
    first.hosts["host-1"].stop_process()
    for node in first.nodes[1:]:
        node.set_flag("--s3-endpoint", first.store.url)
    for node in first.coordinators:
        node.arguments += ["--abandon-timeline", lost_timeline]
    HostSupervisor(first)
    recover_cluster(first, cluster_id)
    time.sleep(12)

    def list_statuses():
        return [region.call_api("GET", "tenant", token=key, cell=cell).status for cell in (1, 2)]

    check_equal(list_statuses()[1], 200, "the key's status in cell 2 after the recovery of cell 1")
    result = region.synchronize_cells()
    check_that(result.returncode == 0, "cell sync succeeds", describe_result(result))
    check_equal(list_statuses(), [200, 200], "the key's statuses after cell sync")
    result = region.run_cli("tenant", "confirm-key", "acme", hash_key(key)[:12])
    check_that(result.returncode == 0, "tenant confirm-key succeeds", describe_result(result))
    check_equal(list_statuses(), [200, 200], "the key's statuses after tenant confirm-key")


run_case(check_keys, 300)
