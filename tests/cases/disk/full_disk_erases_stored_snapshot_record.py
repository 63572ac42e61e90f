#!/usr/bin/env python3
"""A restarted agent whose disk is full must not destroy its predecessor's record of a stored final snapshot.

Steps: evict a session while its host's reports are blocked. Once the snapshot is stored, kill the agent and fill the
disk. The case keeps snapshot.json open, so that its removal frees no space, as if another writer took that at once.
Start the agent with a store that rejects the session's PUTs. After 3 s kill the agent and the VM, as a power loss does,
and start the agent with free space and a working store. Needs root.
Expected: the session has its last write, and requires no rollback.
With --control the disk is not filled.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case, wait_until
from harness.clients_support import HttpProxy
from harness.data_support import fill_disk
from harness.disk_support import store_unreported_snapshot
from harness.power_support import IS_CONTROL


def reject_snapshot_put(head, _body, forward):
    if head.startswith(b"PUT") and b"/sessions/" in head:
        return b"HTTP/1.1 503 Service Unavailable\r\ncontent-length: 0\r\n\r\n"
    return forward()


def check_agent_restarts():
    cluster = Cluster(1, "", "--cache-size 0", proxy_nodes=True, proxy_store=True, disk_sizes={"host-1": "256m"})
    host = cluster.hosts["host-1"]
    store_unreported_snapshot(cluster, b"new")
    record_file = next(host.data_directory.rglob("snapshot.json")).open()
    filler_path = None if IS_CONTROL else fill_disk(host)
    host.set_flag("--s3-endpoint", HttpProxy(cluster.store.port, reject_snapshot_put).url)
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready after its restart"
    time.sleep(3)
    assert cluster.get_session("s1")["state"] == "evicting", f"after a restart: {cluster.get_session('s1')}"
    host.crash_host()
    record_file.close()
    print("lengths of snapshot.json:", [path.stat().st_size for path in host.data_directory.rglob("snapshot.json")])
    if filler_path:
        filler_path.unlink()
    host.set_flag("--s3-endpoint", cluster.store.url)
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready after its crash"
    assert wait_until(lambda: cluster.get_host(host.name)["vm_count"] == 0, 30), "host-1 still has a VM"

    is_rollback_required = cluster.get_session("s1")["rollback_required"]
    if not check_that(not is_rollback_required, "the session requires no rollback"):
        cluster.accept_rollback("s1")
    content = cluster.read_disk("s1", 3).body
    check_equal(content, b"new", "the last write")
    return f"rollback_required={is_rollback_required}; read {content!r}"


run_case(check_agent_restarts)
