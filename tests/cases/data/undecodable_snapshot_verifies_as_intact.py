#!/usr/bin/env python3
"""A verification must not record a snapshot as `intact` if no node can decode its manifest.

Steps: stand in for a host of a later release. While a session is evicted, set the version byte of its manifest to 200
in the store, and replace the manifest's hash in the host's report with that of the changed object. Verify the session.
Needs the Python package `blake3`.
Expected: the verification does not answer `intact` for a session that then cannot be resumed.
--control changes nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from blake3 import blake3

from harness import check_that, run_case
from harness.clients_support import S3Cluster
from harness.data_support import restart_agent

IS_CONTROL = "--control" in sys.argv
VERSION_OFFSET = 4


def rewrite_reports(cluster, proxy, new_hashes):
    """Make proxy change each manifest whose hash passes through it. new_hashes maps each such hash to the new one."""
    filter_requests = proxy._filter_requests

    def rewrite_chunk(chunk):
        for key in filter(lambda key: "manifest" in key, cluster.list_keys()):
            data = bytearray(cluster.call_s3("GET", key).body)
            old_hash = blake3(data).digest()
            if old_hash in chunk and old_hash not in new_hashes:
                data[VERSION_OFFSET] = 200
                new_hashes[old_hash] = blake3(data).digest()
                new_key = key.replace(old_hash[:16].hex(), new_hashes[old_hash][:16].hex())
                assert cluster.call_s3("PUT", new_key, body=bytes(data)).status == 200, f"cannot store {new_key}"
        for old_hash, new_hash in list(new_hashes.items()):
            chunk = chunk.replace(old_hash, new_hash)
        return chunk

    proxy._filter_requests = lambda chunks: map(rewrite_chunk, filter_requests(chunks))


def check_verification():
    cluster = S3Cluster(1, host_flags="--cache-size 0", proxy_nodes=True)
    host, new_hashes = cluster.hosts["host-1"], {}
    for proxy in host.proxies:
        if proxy.source is host and not IS_CONTROL:
            rewrite_reports(cluster, proxy, new_hashes)
    restart_agent(host)  # A filter applies to new connections.
    cluster.create_idle_session("s", b"data")
    assert IS_CONTROL or new_hashes, "no report had a manifest's hash"
    verification = cluster.send_command("s", "verify", {}, timeout=15)
    integrity = verification.json.get("saved_snapshot", {}).get("integrity")
    resume = cluster.send_command("s", "resume", {}, timeout=15)
    check_that(integrity != "intact" or resume.status == 200, "an intact snapshot can be resumed", resume)
    return f"the verification gave {verification.status} with integrity {integrity}, and the resume {resume.status}"


run_case(check_verification)
