#!/usr/bin/env python3
"""Slow guest downloads through the leader must get 429 at the limit, and must not stop the other replicas.

Steps: run the coordinators with an open-file limit of 1,024, which admits 128 forwarded guest requests
(runbook.md, Overload). Start downloads of 2 MiB through the leader, one after another, until 20 have failed or
1,024 are open, and read each at 2 kB/s. Meanwhile call the leader's /readyz, and resume a session on each replica.
Expected: each download gets 200 or 429, and /readyz and the resumes give 200.
--control starts 100 downloads. --file-limit N scales the limit and the number of downloads.
"""

import contextlib
import os
import socket
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, map_concurrently, run_case, send_request, start_task
from harness.clients_support import restart_with_file_limit

FILE_LIMIT = int(sys.argv[sys.argv.index("--file-limit") + 1]) if "--file-limit" in sys.argv else 1024
DOWNLOAD_COUNT = 100 if "--control" in sys.argv else FILE_LIMIT
SESSION_COUNT = FILE_LIMIT // 128


def start_download(port, token, session_id, streams):
    """Return the response's status, or "closed". The socket has the buffer and segment size of a slow link."""
    stream = socket.socket()
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    stream.settimeout(10)
    path, status = f"/v1/sessions/{session_id}/guest/disk?offset=0&length={2 * MIB}", b""
    with contextlib.suppress(OSError):
        stream.connect(("127.0.0.1", port))
        stream.sendall(f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        status = stream.recv(1000)[9:12]
    if status == b"200":
        stream.setblocking(False)
        streams.append(stream)
    else:
        stream.close()
    return status.decode() or "closed"


def read_slowly(streams):
    for _ in range(170):
        time.sleep(1)
        for stream in list(streams):
            with contextlib.suppress(OSError):
                stream.recv(2000)


def check_slow_downloads():
    cluster, streams = Cluster(2), []
    for node in cluster.coordinators:
        restart_with_file_limit(node, FILE_LIMIT)
    for index in range(SESSION_COUNT):
        cluster.create_session(f"s{index}", memory_bytes=MIB, disk_bytes=4 * MIB)
    cluster.create_session("other", memory_bytes=MIB, disk_bytes=MIB)
    leader, token = cluster.get_leader(), cluster.tokens["client"]
    start_task(read_slowly, streams)
    statuses = Counter()
    for index in range(DOWNLOAD_COUNT):
        statuses[start_download(leader.port, token, f"s{index % SESSION_COUNT}", streams)] += 1
        if statuses.total() - statuses["200"] >= 20:
            break
    print("open files of the leader:", len(os.listdir(f"/proc/{leader.process.pid}/fd")))
    check_that(set(statuses) <= {"200", "429"}, "each download gets 200 or 429", dict(statuses))
    check_equal(send_request(leader.port, "GET", "/readyz").status, 200, "the leader's /readyz")
    responses = map_concurrently(
        lambda node: cluster.send_command("other", "resume", {}, coordinator=node), cluster.coordinators
    )
    for node, response in zip(cluster.coordinators, responses, strict=False):
        check_that(response.status == 200, f"a resume on {node.name}{' (leader)' * (node is leader)}", response)
    resume_count = sum(response.status == 200 for response in responses)
    return f"{statuses['200']} downloads were admitted, and {resume_count} of 3 replicas could resume a session"


run_case(check_slow_downloads)
