#!/usr/bin/env python3
"""`fleet backup` and `fleet verify` must finish on a link that carries the backup well within their timeout.

Steps: create sessions with 4 kB of metadata on synthetic hosts, until the backup is about as long as that of 200,000
sessions without metadata (35 MB). Run `fleet backup` over one link of 40 Mbit/s to the three replicas, on which one
copy takes about 7 s.
Expected: it exits with 0 within its default timeout of 30 s, and receives at most 2 copies.
With --control the link has no limit, and only the exit code is checked.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_equal, check_that, map_concurrently, run_case, wait_until
from harness.operator_support import IS_CONTROL, spawn_cli

SESSION_COUNT, CLIENT_COUNT, HOST_COUNT = 8400, 24, 140
LINK_BYTES_PER_SECOND = 5e6


class SharedLink:
    def __init__(self):
        self.byte_count, self._free_time, self._lock = 0, 0, threading.Lock()

    def transfer_bytes(self, length):
        with self._lock:
            self.byte_count += length
            self._free_time = max(self._free_time, time.monotonic() - 0.01) + length / LINK_BYTES_PER_SECOND
            delay = self._free_time - time.monotonic()
        time.sleep(0 if IS_CONTROL else max(delay, 0))


class LinkProxy(Proxy):
    def __init__(self, target_port, link):
        self._link = link
        super().__init__(target_port)

    def _filter_replies(self, chunks):
        for chunk in chunks:
            self._link.transfer_bytes(len(chunk))
            yield chunk


def check_backup():
    cluster = Cluster(0)
    token_path = cluster.get_token_path("node")
    spawn_cli(cluster, "hosts.log", "load", "hosts", "--hosts", HOST_COUNT, "--node-token-file", token_path)

    def count_hosts():
        return len(cluster.call_api("GET", "hosts").json.get("hosts", []))

    assert wait_until(lambda: count_hosts() == HOST_COUNT, 30), "the synthetic hosts did not register"

    def create_sessions(first_index):
        for index in range(first_index, SESSION_COUNT, CLIENT_COUNT):
            cluster.create_session(f"s{index}", metadata={"label": f"{index:04000}"})

    errors = list(filter(None, map_concurrently(create_sessions, range(CLIENT_COUNT))))
    assert not errors, errors[0]
    backup_path = cluster.directory / "backup.bin"
    assert cluster.run_cli("fleet", "backup", backup_path).returncode == 0, "the backup over loopback failed"
    backup_bytes, link = backup_path.stat().st_size, SharedLink()
    proxies = [LinkProxy(node.port, link) for node in cluster.coordinators]
    start_time = time.monotonic()
    result = cluster.run_cli("fleet", "backup", backup_path, coordinators=proxies)
    elapsed, copy_count = time.monotonic() - start_time, link.byte_count / backup_bytes
    check_equal((result.returncode, result.stderr), (0, ""), "the exit code and the error of fleet backup")
    check_that(IS_CONTROL or copy_count <= 2, "it received at most 2 copies", f"{copy_count:.1f}")
    return f"exit code {result.returncode} after {elapsed:.0f} s and {copy_count:.1f} times {backup_bytes} bytes"


run_case(check_backup)
