"""Replacing a replica, at a new address unless the case runs with --control."""

import signal
import sys
import time

from .network import allocate_port


def restart_replica(node):
    node.stop_process(signal.SIGTERM)
    node.start_process()
    assert node.wait_until_ready(), f"{node.name} is not ready after its restart"


def replace_replica(cluster, node):
    node.stop_process()
    node.erase_data()
    if "--control" not in sys.argv:
        node.port = allocate_port()
        node.url = f"http://127.0.0.1:{node.port}"
        node.set_flag("--listen", f"127.0.0.1:{node.port}")
    time.sleep(2)
    leader = cluster.get_leader()
    for replica in cluster.coordinators:
        replica.set_flag("--coordinators", ",".join(peer.url for peer in cluster.coordinators))
    node.start_process()
    for peer in sorted((it for it in cluster.coordinators if it is not node), key=lambda it: it is leader):
        restart_replica(peer)
    assert node.wait_until_ready(), "the replacement is not ready"


def elect_replacement(cluster, replacement):
    """Replace that replica, and restart leaders until it leads."""
    replace_replica(cluster, replacement)
    for _ in range(20):
        if (leader := cluster.get_leader()) is replacement:
            break
        restart_replica(leader)
    time.sleep(6)
    assert cluster.get_leader() is replacement, "the replacement does not lead"
