#!/usr/bin/env python3
"""A follower's corrupt reads must not make dead the sessions that the leader has found intact in a restore.

Steps: take a backup, save three sessions, and restore it. The leader reads their manifests and records them, and then
its link to the store stalls. The followers, whose reads of manifests are corrupt, repeat the overdue search after 30 s.
The archived log is deleted before the restore, which therefore searches the store.
Expected: once the replicas are ready, the sessions are idle.
With --control the followers' reads are intact.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, Proxy, check_equal, run_case, wait_until
from harness.recovery_support import HostSupervisor, delete_archive, start_restore, wait_for_recovery, write_backup


class ManifestProxy(Proxy):
    corrupts_manifests = False
    has_seen_manifest = False

    def _filter_replies(self, chunks):
        for chunk in super()._filter_replies(chunks):
            if self.corrupts_manifests and b"SPM" in chunk:
                chunk[-5] ^= 1
            yield chunk

    def stall_after_search(self, chunk):
        """Block the first read of the marker that follows a read of a manifest."""
        self.has_seen_manifest |= b".manifest" in chunk
        self.is_reply_blocked |= self.has_seen_manifest and b"/stores/" in chunk


def check_search():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    backup_path = write_backup(cluster)
    session_ids = ["a", "b", "c"]
    for session_id in session_ids:
        cluster.create_idle_session(session_id, b"data")
    for node in cluster.coordinators:
        node.store_proxy = ManifestProxy(cluster.store.port)
        node.set_flag("--s3-endpoint", node.store_proxy.url)
    HostSupervisor(cluster)
    delete_archive(cluster)
    start_restore(cluster, backup_path)
    assert wait_until(lambda: "Reconciling" in cluster.coordinators[0].log_path.read_text(), 20), "no recovery began"
    leader = cluster.get_leader()
    leader.store_proxy.request_observer = leader.store_proxy.stall_after_search
    for node in cluster.coordinators:
        node.store_proxy.corrupts_manifests = node is not leader and "--control" not in sys.argv
    wait_for_recovery(cluster, 120)
    states = [cluster.get_session(session_id)["state"] for session_id in session_ids]
    check_equal(states, ["idle"] * 3, "the states after the recovery")
    return f"states={states}"


run_case(check_search)
