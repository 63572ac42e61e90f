#!/usr/bin/env python3
"""A host whose reads from the store are corrupt must still be drained, as deploy.md advises for that alert.

Steps: write 8 MiB and checkpoint. From then on a proxy flips one bit, at a varying offset, in each ranged response
from the store to this host. Its uploads are intact. Write elsewhere, drain the host, and wait 90 s.
Expected: the host is drained, and the other host has all data. concepts.md tolerates "corrupt reads (also
persistent ones on a host)", and the VM holds every page.
With --control no read is corrupt. --evict sends `evict` instead of the drain.
"""

import os
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import harness.cluster
from harness import MIB, Cluster, Proxy, check_equal, check_that, run_case
from harness.data_support import IS_CONTROL, describe_session


class RandomCorruptionProxy(Proxy):
    """Like Proxy, but is_corrupting flips a random bit of the body's first chunk."""

    def _filter_replies(self, chunks):
        is_body_pending = False
        for chunk in map(bytearray, chunks):
            body_offset = 0
            if self.is_corrupting and chunk.startswith(b"HTTP/1.1 206"):
                body_offset, is_body_pending = chunk.index(b"\r\n\r\n") + 4, True
            if is_body_pending and body_offset < len(chunk):
                chunk[random.randrange(body_offset, len(chunk))] ^= 1 << random.randrange(8)
                is_body_pending = False
                self.corrupted_count += 1
            yield chunk


def check_drain():
    harness.cluster.Proxy = RandomCorruptionProxy
    cluster, data = Cluster(2, proxy_store=True), os.urandom(8 * MIB)
    session = cluster.create_session("s1", data)
    host = cluster.hosts[session["host"]]
    cluster.checkpoint_session("s1")
    saved_id = cluster.get_session("s1")["saved_snapshot"]["id"]
    host.store_proxy.is_corrupting = not IS_CONTROL
    cluster.write_disk(session, b"later work", 64 * MIB)
    start_time = time.monotonic()
    if "--evict" in sys.argv:
        cluster.send_command("s1", "evict")
    else:
        cluster.set_draining(host.name, True)
    is_idle = cluster.wait_for_state("s1", ["idle"], 90)
    figure = f"after {time.monotonic() - start_time:.0f} s: {describe_session(cluster, 's1')}"
    check_that(is_idle, "the session is idle within 90 s", cluster.get_host(host.name))
    check_that(cluster.get_session("s1")["saved_snapshot"]["id"] != saved_id, "the later write is saved")
    if not is_idle:
        print(host.log_path.read_text().splitlines()[-1])
    response = cluster.send_command("s1", "resume", {"host": cluster.get_other_host(host.name)}, timeout=60)
    if check_equal(response.status, 200, "the resume on the other host"):
        check_that(cluster.read_disk("s1", len(data)).body == data, "the checkpointed data")
        check_equal(cluster.read_disk("s1", 10, 64 * MIB).body, b"later work", "the later write")
    return f"{figure}; {host.store_proxy.corrupted_count} corrupt reads"


run_case(check_drain, host_options=["evict_on_drain", "no_peer_reads"])
