"""Shared steps of the cases in `disk/`."""

from .runner import wait_until


def store_unreported_snapshot(cluster, data):
    """Save s1 with `old`, write `data`, and evict it. Kill host-1's agent once the snapshot is stored but not reported.

    The cluster needs one host, proxy_nodes and proxy_store. The agent's next start bypasses the blocked proxies.
    """
    host = cluster.hosts["host-1"]
    cluster.create_idle_session("s1", b"old")
    cluster.write_disk(cluster.resume_session("s1"), data)
    assert wait_until(lambda: not list(host.data_directory.rglob("snapshot.json")), 10), "the first VM's files remain"

    def block_reports(chunk):
        # The PUT of a start hint can precede the assignment of the eviction.
        if chunk.startswith(b"PUT") and b"/sessions/" in chunk:
            for proxy in host.proxies:
                proxy.is_blocked = proxy.source is host

    host.store_proxy.request_observer = block_reports
    cluster.send_command("s1", "evict")
    is_stored = wait_until(lambda: any(path.stat().st_size for path in host.data_directory.rglob("snapshot.json")), 10)
    assert is_stored, "host-1 wrote no snapshot.json in 10 s"
    host.stop_process()
    host.store_proxy.request_observer = None
    host.set_flag("--coordinators", ",".join(node.url for node in cluster.coordinators))
    assert cluster.get_session("s1")["state"] == "evicting", "the snapshot was reported"
