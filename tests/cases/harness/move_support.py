"""The move to another bucket of the manual."""

import os
import shutil
import signal
import time
from collections.abc import Iterable

from .cluster import MIB, SHORT_LEASE_FLAGS, Cluster, Node
from .network import send_request
from .recovery_support import allow_import, write_backup
from .runner import wait_until

# Release 9804ebf has no timeline, so its bucket is abandoned with any id.
NO_TIMELINE = "0-0000000000000000"


def copy_store(cluster, name="new-store"):
    """Return a store that has a copy of all objects, and is not started yet."""
    store = Node(cluster.directory, name)
    # A running store renames and removes files.
    cluster.store.process.send_signal(signal.SIGSTOP)
    os.waitpid(cluster.store.process.pid, os.WUNTRACED)
    shutil.copytree(cluster.store.data_directory, store.data_directory, dirs_exist_ok=True)
    cluster.store.process.send_signal(signal.SIGCONT)
    store.arguments = list(cluster.store.arguments)
    store.set_flag("--listen", f"127.0.0.1:{store.port}")
    store.set_flag("--data-dir", store.data_directory)
    return store


def start_store_copy(cluster, name="new-store"):
    """Like copy_store, but return once the store answers."""
    store = copy_store(cluster, name)
    store.start_process()
    assert wait_until(lambda: send_request(store.port, "GET", "/").status, 30), "the copied store does not answer"
    return store


def start_empty_store(cluster):
    """Return a second store without objects, once it answers."""
    store = Node(cluster.directory, "empty-store")
    store.arguments = list(cluster.store.arguments)
    store.set_flag("--listen", f"127.0.0.1:{store.port}")
    store.set_flag("--data-dir", store.data_directory)
    store.start_process()
    assert wait_until(lambda: send_request(store.port, "GET", "/").status, 30), "the empty store does not answer"
    return store


def stop_nodes(nodes, signal_number=signal.SIGTERM):
    for node in nodes:
        node.stop_process(signal_number)


def get_recovery_error(cluster):
    """Return the end of the latest failure of a recovery step that a replica has logged."""
    lines = [line for node in cluster.coordinators for line in node.log_path.read_text().splitlines()]
    return max((it for it in lines if "recovery step failed" in it), default="")[-300:]


def run_store_command(cluster: Cluster, *arguments: str) -> None:
    """Run `fleet store` with arguments once the replicas are ready."""
    assert all(node.wait_until_ready() for node in cluster.coordinators), "a replica is not ready"
    result = cluster.run_cli("fleet", "store", *arguments)
    assert result.returncode == 0, f"fleet store {arguments}: {result.stderr}"


def get_timeline(cluster: Cluster) -> str:
    store_id = wait_until(lambda: get_store_id(cluster), 30)
    return f"{store_id['generation']}-{store_id['nonce']:016x}"


def open_timeline(cluster: Cluster, is_sealed: bool = True) -> None:
    """Continue in the bucket of the replicas. Without a seal that abandons the current timeline."""
    run_store_command(cluster, "open", *(() if is_sealed else ("--abandon-timeline", get_timeline(cluster))))


def move_bucket(cluster, overlooked_names=(), is_sealed=True):
    """Seal, stop all nodes, copy, start the nodes with the new store except for overlooked_names, and open.

    Without the seal, only the hosts know of the move.
    """
    if is_sealed:
        run_store_command(cluster, "seal")
    for node in cluster.nodes[1:]:
        node.stop_process(signal.SIGTERM)
    store = start_store_copy(cluster)
    for node in cluster.nodes[1:]:
        if node.name not in overlooked_names:
            node.set_flag("--s3-endpoint", store.url)
        node.start_process()
    open_timeline(cluster, is_sealed)
    for node in cluster.nodes[1:]:
        assert node.name in overlooked_names or node.wait_until_ready(), f"{node.name} is not ready after the move"
    time.sleep(5)
    return store


def abandon_bucket(cluster: Cluster, timeline: str, replicas: Iterable[Node]) -> None:
    """Let the next restore continue in an empty bucket. Only `replicas` get --abandon-timeline."""
    allow_import(cluster)
    for node in replicas:
        node.arguments.append(f"--abandon-timeline={timeline}")


def remove_recovery_flags(node: Node) -> None:
    prefixes = ("--abandon-timeline=", "--restore-without-archive")
    node.arguments = [it for it in node.arguments if not str(it).startswith(prefixes)]


def prepare_former_bucket_restore(is_sealed=True):
    """Save "old" in the session "work", take a backup, move the bucket, and save "new" at 1 MiB and the session "late".

    Return the cluster, the new store and the backup's path. The replicas' next start has the former endpoint.
    """
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    store = move_bucket(cluster, is_sealed=is_sealed)
    cluster.write_disk(cluster.resume_session("work"), b"new", MIB)
    cluster.evict_session("work")
    cluster.create_idle_session("late", b"late")
    assert wait_until(lambda: not cluster.hosts["host-1"].list_vms(), 10), "the VMs were not destroyed"
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", cluster.store.url)
    return cluster, store, backup_path


def set_profile(cluster, store, **profile):
    """Like Cluster.set_store_profile, for a copied store."""
    response = send_request(store.port, "PUT", "/_admin/v1/profile", cluster.tokens["admin"], profile)
    assert 200 <= response.status < 300, f"store profile {profile}: {response}"


def restart_replicas(cluster, store):
    for node in cluster.coordinators:
        node.stop_process()
        node.set_flag("--s3-endpoint", store.url)
    for node in cluster.coordinators:
        node.start_process()


def change_store_address(cluster: Cluster, url: str) -> None:
    """Give the replicas another address of the same store, in a rolling restart."""
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", url)
        restart_replica(node)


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
