#!/usr/bin/env python3
"""A server must receive every byte that a guest has sent before its EOF (sandboxes.md, Network: outbound TCP).

Steps: a guest with an allow-list uploads 131,071 or 131,072 bytes to an allowed domain, whose DNS server answers after
100 ms, and shuts its stream down. The server reads until EOF and replies with the length. Half of the connections have
the segment size of an MTU of 1,450; the others have the default, and make six writes. Repeat for 30 s.
Expected: every length is the one that was sent.
With --control each upload is 1,000 bytes shorter, so that it does not end at the edge of the gateway's receive window.
"""

import json
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case
from harness.guest_network_support import IS_CONTROL, DnsServer, GuestCluster, isolate_network, serve_connections

GUEST_PROGRAM = f"""
import json, random, socket, threading, time
deadline, results = time.time() + 30, []

def repeat_upload():
    while time.time() < deadline:
        length, segment_size = random.choice([131071, 131072]) - {1000 * IS_CONTROL}, random.choice([0, 1410])
        data = b"PUT / HTTP/1.0\\r\\nHost: upload.example\\r\\n\\r\\n".ljust(length, b"x")
        offsets = [] if segment_size else sorted(random.sample(range(50, length), 5))
        with socket.socket() as stream:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_size)
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
            stream.connect(("203.0.113.9", 80))
            for start, end in zip([0, *offsets], [*offsets, length]):
                stream.sendall(data[start:end])
            stream.shutdown(socket.SHUT_WR)
            results.append(dict(sent=length, received=int(stream.recv(100)), segment_size=segment_size))

threads = [threading.Thread(target=repeat_upload) for _ in range(4)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
print(json.dumps(results))
"""


def reply_with_length(stream: socket.socket) -> None:
    """A reset raises an exception, so each reply follows a regular EOF."""
    with stream:
        stream.sendall(str(sum(map(len, iter(lambda: stream.recv(1 << 20), b"")))).encode())


def check_uploads() -> str:
    isolate_network()
    serve_connections(80, reply_with_length)
    dns_server = DnsServer({"upload.example": ["203.0.113.9"]}, delay_seconds=0.1)
    cluster = GuestCluster(1, dns_servers=dns_server.address)
    cluster.create_guest("s1", network={"allow_internet_access": False, "allow_out": ["upload.example"]})
    results = json.loads(cluster.run_python("s1", GUEST_PROGRAM, timeout=100))
    assert len(results) >= 100, f"only {len(results)} uploads"
    short_results = [result for result in results if result["received"] != result["sent"]]
    check_equal(short_results, [], "the uploads that arrived incomplete")
    default_count = sum(not result["segment_size"] for result in short_results)
    return f"{len(short_results)} of {len(results)} uploads were truncated, {default_count} with the default MSS"


run_case(check_uploads)
