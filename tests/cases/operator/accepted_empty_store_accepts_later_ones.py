#!/usr/bin/env python3
"""One start with --abandon-timeline must accept one store, and not a volume that is unmounted later.

Steps: lose the store's contents, and start one coordinator with --abandon-timeline. The cluster binds the
empty store, and works. Save a session, resume it and write to it. Later the store restarts without its volume, and the
session is evicted meanwhile. Mount the volume again, and resume the session on the other host.
Expected: "an unmounted volume only delays work", so the session has both writes.
With --control the coordinator is restarted without the flag before the second fault, which no document asks for.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.move_support import get_timeline, restart_replica, restart_store


def check_unmounted_volume():
    cluster = Cluster(2)

    def get_store_id():
        return {key: value for key, value in cluster.call_api("GET", "cluster").json.items() if "store" in key}

    cluster.create_idle_session("lost", b"data")
    first_id, timeline = get_store_id(), get_timeline(cluster)
    restart_store(cluster, "new-volume")
    restart_replica(cluster.coordinators[0], "--abandon-timeline", timeline)
    assert wait_until(lambda: get_store_id() != first_id, 40), "the empty store was not accepted"
    if "--control" in sys.argv:
        restart_replica(cluster.coordinators[0])
    time.sleep(12)
    cluster.create_idle_session("work", b"old")
    session = cluster.resume_session("work")
    cluster.write_disk(session, b"new", 1 << 20)
    accepted_id = get_store_id()

    restart_store(cluster, "mount-point")
    cluster.send_command("work", "evict")
    cluster.wait_for_state("work", ["idle"], 40)
    print("state without the volume:", cluster.get_session("work")["state"])
    check_equal(get_store_id(), accepted_id, "the store id while the volume is unmounted")
    restart_store(cluster, "new-volume")
    assert cluster.wait_for_state("work", ["idle", "dead"], 60), "the eviction did not end"
    time.sleep(15)
    body = {"host": cluster.get_other_host(session["binding"]["host"])}
    response = cluster.send_command("work", "resume", body, timeout=60)
    check_equal(cluster.read_disk("work", 3).body, b"old", "the first write")
    check_equal(cluster.read_disk("work", 3, 1 << 20).body, b"new", "the second write")
    return f"the resume gave {response.status}; dead_reason={cluster.get_session('work').get('dead_reason')}"


run_case(check_unmounted_volume, 240, host_options=["no_peer_reads"])
