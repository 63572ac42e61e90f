"""A restore with the former bucket, in which the hosts' knowledge of the move is hard to obtain."""

import sys
import time

from .cluster import MIB, SHORT_LEASE_FLAGS, Cluster
from .move_support import get_recovery_error, open_timeline, run_store_command, start_store_copy, stop_nodes
from .network import Proxy
from .recovery_support import HostSupervisor, finish_recovery, start_restore, write_backup
from .runner import check_that, wait_until


def read_after_recovery(cluster, timeout, lost_hosts=()):
    if not finish_recovery(cluster, timeout, lost_hosts):
        return None
    time.sleep(3)
    if wait_until(lambda: cluster.accept_rollback("work").status == 200, 10, 1):
        return cluster.read_disk("work", 3, MIB).body


def check_former_bucket_restore(trigger):
    """Save "old", take a backup, move the bucket, and save "new" through host-1. Restore with the former bucket, and
    then with the right one. No read after a rollback may lack "new".

    trigger is "stopped_host", "stopped_store", "slow_host" or "new_cluster". host-2 and host-3 are off during the move,
    except with "new_cluster". Except with "stopped_host" the former store is off too.
    With "slow_host" and "new_cluster" it is abandoned without a seal.
    --control omits the trigger.
    """
    cluster = Cluster(3, SHORT_LEASE_FLAGS)
    first_host, *other_hosts = cluster.hosts.values()
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    is_sealed = trigger in ("stopped_host", "stopped_store")
    if is_sealed:
        run_store_command(cluster, "seal")
    stop_nodes(cluster.nodes[1:])
    store, proxy = start_store_copy(cluster), Proxy(first_host.port)
    first_host.set_flag("--advertise-url", proxy.url)
    if trigger != "stopped_host":
        stop_nodes([cluster.store])
    for node in (*cluster.coordinators, first_host):
        node.set_flag("--s3-endpoint", store.url)
        node.start_process()
    for node in other_hosts if trigger == "new_cluster" else ():
        node.start_process()
    open_timeline(cluster, is_sealed)
    assert first_host.wait_until_ready(), "host-1 is not ready after the move"
    time.sleep(5)
    cluster.write_disk(cluster.resume_session("work", host="host-1"), b"new", MIB)
    cluster.evict_session("work")
    time.sleep(2)

    stop_nodes(cluster.coordinators, 9)
    if not cluster.store.is_running():
        cluster.store.start_process()
    supervisor = HostSupervisor(cluster)
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", cluster.store.url)
    if "--control" in sys.argv:
        pass
    elif trigger == "new_cluster":
        for node in cluster.coordinators:
            node.erase_data()
            node.start_process()
        stop_nodes(cluster.hosts.values(), 9)
        assert wait_until(lambda: all(cluster.get_host(it) for it in cluster.hosts), 30), "no hosts in the new cluster"
        time.sleep(3)
    elif trigger == "slow_host":
        proxy.request_delay = 2.5
    else:
        supervisor.excluded.add("host-1")
        stop_nodes([first_host])
    start_restore(cluster, backup_path)
    first_data = read_after_recovery(cluster, 30, supervisor.excluded)
    print({name: cluster.get_host(name).get("state") for name in cluster.hosts})
    check_that(first_data in (None, b"new"), "the former bucket gives no stale read", first_data)

    proxy.request_delay = 0
    stop_nodes(cluster.coordinators, 9)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    stop_nodes([it for it in cluster.hosts.values() if it.is_running()], 9)
    supervisor.excluded.clear()
    start_restore(cluster, backup_path)
    second_data = read_after_recovery(cluster, 45)
    check_that(
        second_data == b"new", "the restore with the right bucket", f"{second_data} {get_recovery_error(cluster)}"
    )
