"""Steps around restores and kept VMs, and the Rust client as a child process."""

import contextlib
import itertools
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import Future
from pathlib import Path

from .cluster import Cluster
from .network import Proxy
from .processes import list_descendants
from .recovery_support import delete_archive, restore_backup
from .runner import start_task, wait_until

IS_CONTROL = "--control" in sys.argv[1:]
DRIVER_SOURCE = Path(__file__).resolve().parents[1] / "tools" / "rust_client_driver.rs"
DRIVER_MANIFEST = """[package]
name = "rust-client-driver"
edition = "2024"
[[bin]]
name = "rust-client-driver"
path = "{source}"
[dependencies]
sandplane-client = {{ path = "{repository}/crates/core/client" }}
sandplane-runtime-tokio = {{ path = "{repository}/crates/core/runtime-tokio" }}
serde_json = "1"
tokio = {{ version = "1", features = ["rt-multi-thread"] }}
[profile.dev]
debug = false
[workspace]
"""


def is_stored(cluster, data):
    """Return whether a pack in the store holds the incompressible `data`."""
    return any(data in path.read_bytes() for path in cluster.list_objects(".pack"))


def resume_with_rollback(cluster, session_id, **fields):
    epoch = cluster.get_session(session_id)["epoch"]
    return cluster.resume_session(session_id, allow_rollback=True, epoch=epoch, **fields)


def accept_rollback_without_puts(cluster: Cluster, session_id: str, store_proxy: Proxy) -> None:
    """Accept a rollback while store_proxy refuses the replicas' PUTs. The fault ends only if the VM waits for that."""

    def refuse_put(chunk: bytes) -> None:
        if chunk.startswith(b"PUT"):
            raise ConnectionResetError

    store_proxy.request_observer = refuse_put
    if cluster.accept_rollback(session_id).status != 200 and cluster.read_disk(session_id, 1, timeout=5).status != 200:
        store_proxy.request_observer = None
        has_ended = wait_until(lambda: cluster.accept_rollback(session_id).status == 200, 60)
        assert has_ended, "the rollback has not ended"


def stop_agent(cluster, supervisor, name):
    """Kill the agent of host `name`, and keep it stopped. Its VMs remain."""
    supervisor.excluded.add(name)
    cluster.hosts[name].stop_process()


def start_agent(cluster, supervisor, name):
    supervisor.excluded.discard(name)
    assert wait_until(lambda: cluster.get_host(name).get("state") == "ready", 30), f"{name} is not ready after 30 s"


def track_connections(proxy):
    """Return a function that closes the connections that `proxy` accepts from now on, and discards their held data."""
    clients, relay_connection = [], proxy._relay_connection
    proxy._relay_connection = lambda client: (clients.append(client), relay_connection(client))

    def close_connections():
        for client in list(clients):
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

    return close_connections


def has_replica_logged(cluster, text):
    return any(text in node.log_path.read_bytes() for node in cluster.coordinators)


def create_id_twice(cluster, supervisor, backup_path, earlier_data):
    """Create s1 on host-1, import backup_path without that host, create s1 on host-2. Return the first VM's pids."""
    with cluster.exclude_host("host-2"):
        cluster.create_session("s1", earlier_data)
    pids = set(cluster.hosts["host-1"].list_vms())
    stop_agent(cluster, supervisor, "host-1")
    delete_archive(cluster)
    restore_backup(cluster, backup_path, excluded_hosts=["host-1"])
    cluster.create_session("s1", b"later")
    start_agent(cluster, supervisor, "host-1")
    time.sleep(3)
    assert pids and pids <= set(list_descendants()), "the earlier VM was not kept after the first restore"
    return pids


def build_client_driver():
    """Return RUST_CLIENT_DRIVER, or build the driver against the repository in the current directory."""
    if path := os.environ.get("RUST_CLIENT_DRIVER"):
        return Path(path)
    repository = Path.cwd()
    assert (repository / "crates/core/client").is_dir(), "run from the repository root, or set RUST_CLIENT_DRIVER"
    directory = repository / "target" / "rust-client-driver"
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "Cargo.toml").write_text(DRIVER_MANIFEST.format(source=DRIVER_SOURCE, repository=repository))
    shutil.copy(repository / "Cargo.lock", directory)
    subprocess.run(["cargo", "build", "--quiet", "--target-dir", "target"], cwd=directory, check=True)
    return directory / "target" / "debug" / "rust-client-driver"


class RustClient:
    """One `sandplane_client::Client` with the default configuration and the client token."""

    def __init__(self, program, cluster, coordinators=None):
        urls = [node.url for node in coordinators or cluster.coordinators]
        argv = [program, cluster.get_token_path("client"), *urls]
        self._process = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self._futures, self._call_ids, self._lock = {}, itertools.count(), threading.Lock()
        start_task(self._read_results)

    def _read_results(self):
        for result in map(json.loads, self._process.stdout):
            self._futures.pop(result.pop("call_id")).set_result(result)

    def start_call(self, method, **arguments):
        """Return a future of a dict with `elapsed`, and with `value` or with `error`, `code` and `outcome`."""
        with self._lock:
            call_id = next(self._call_ids)
            future = self._futures[call_id] = Future()
            self._process.stdin.write(json.dumps({"call_id": call_id, "method": method, **arguments}) + "\n")
        return future

    def call_method(self, method, timeout=150, **arguments):
        return self.start_call(method, **arguments).result(timeout)
