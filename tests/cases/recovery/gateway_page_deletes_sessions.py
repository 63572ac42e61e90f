#!/usr/bin/env python3
"""A 200 response that is not a tombstone must not delete a session or refuse a new id.

Steps: delete a session and wait until its record is removed. Take a backup. Then save session `saved`.
Restore the backup, with a gateway between the coordinators and the store. From the first request for
a tombstone on, the gateway answers every request for 1 s with status 200 and an HTML page. Resume and read the
session. Then create a new id while the gateway serves the page.
The archived log is deleted before the restore, which therefore searches the store.
Expected: the session has its data, and the create does not give 410.
With --control the page has status 503.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.clients_support import HttpProxy
from harness.leads_support import IS_CONTROL, is_stored
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup

PAGE = b"<html>Down for maintenance</html>"
STATUS = b"503 Service Unavailable" if IS_CONTROL else b"200 OK"
RESPONSE = b"HTTP/1.1 %s\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n%s" % (STATUS, len(PAGE), PAGE)


def check_gateway_page():
    cluster, data = (
        Cluster(1, coordinator_flags=f"{SHORT_LEASE_FLAGS} --deleted-retention 1s --sweep-interval 5s"),
        os.urandom(4096),
    )
    HostSupervisor(cluster)
    cluster.create_session("deleted")
    cluster.call_api("DELETE", "sessions/deleted")
    assert wait_until(lambda: cluster.call_api("GET", "sessions/deleted").status == 404, 30), (
        "the record is not removed"
    )
    backup_path = write_backup(cluster)
    cluster.create_idle_session("saved", data)
    fault = {"end_time": None}

    def serve_page(head, _body, forward):
        if fault["end_time"] is None and b"/tombstones/" in head:
            fault["end_time"] = time.monotonic() + 1
        return RESPONSE if time.monotonic() < (fault["end_time"] or 0) else forward()

    proxy = HttpProxy(cluster.store.port, serve_page)
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", proxy.url)
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    session = cluster.get_session("saved")
    if session.get("rollback_required"):
        cluster.accept_rollback("saved")
    response = cluster.read_disk("saved", len(data))
    check_that(response.body == data, "the saved session has its data", (response.status, session.get("dead_reason")))
    time.sleep(10)
    check_that(is_stored(cluster, data), "its snapshot is in the store")

    fault["end_time"] = time.monotonic() + 10
    creation = cluster.call_api("POST", "sessions", {"id": "unused"})
    check_that(creation.status != 410, "the create of an unused id does not give 410", creation)
    return f"read {response.status}; data stored: {is_stored(cluster, data)}; create {creation.status}"


run_case(check_gateway_page)
