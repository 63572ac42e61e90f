"""The move to another bucket of docs/snapshot-format.md, "Store identity"."""

import shutil
import signal
import time

from .cluster import Node


def copy_store(cluster):
    """Return a store that has a copy of all objects, and is not started yet."""
    store = Node(cluster.directory, "new-store")
    shutil.copytree(cluster.store.data_directory, store.data_directory, dirs_exist_ok=True)
    store.arguments = list(cluster.store.arguments)
    store.set_flag("--listen", f"127.0.0.1:{store.port}")
    store.set_flag("--data-dir", store.data_directory)
    return store


def move_bucket(cluster, overlooked_names=()):
    """Stop all nodes, copy all objects, and start the nodes with the new store, except for overlooked_names."""
    for node in cluster.nodes[1:]:
        node.stop_process(signal.SIGTERM)
    store = copy_store(cluster)
    store.start_process()
    time.sleep(1)
    for node in cluster.nodes[1:]:
        if node.name not in overlooked_names:
            node.set_flag("--s3-endpoint", store.url)
        node.start_process()
    for node in cluster.nodes[1:]:
        assert node.name in overlooked_names or node.wait_until_ready(), f"{node.name} is not ready after the move"
    time.sleep(5)
    return store


def get_store_id(cluster):
    return cluster.call_api("GET", "cluster").json.get("store_id")


def restart_store(cluster, volume_name):
    volume = cluster.directory / volume_name
    volume.mkdir(exist_ok=True)
    cluster.store.stop_process(signal.SIGTERM)
    cluster.store.set_flag("--data-dir", volume)
    cluster.store.start_process()


def restart_replica(node, *flags):
    node.stop_process(signal.SIGTERM)
    node.start_process(*flags)
    assert node.wait_until_ready(), f"{node.name} is not ready with flags={flags}"
