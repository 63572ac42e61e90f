#!/usr/bin/env python3
"""A guest must reach an allowed domain that it can resolve, also if the host's DNS server has no TCP service.

Steps: the DNS server listens only on UDP. `medium.example` has 40 addresses, which exceed 512 bytes but not the guest's
EDNS limit. A truncated reply has the records that fit, as RFC 2181 allows. The guest fetches the domain under the
default policy, and under an allow-list that names it.
Expected: both fetches succeed.
With --control the name has 20 addresses.
"""

import socket
import struct
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case, start_task
from harness.guest_network_support import (
    IS_CONTROL,
    GuestCluster,
    answer_http_request,
    fetch_url,
    isolate_network,
    serve_connections,
)

ADDRESSES = [f"203.0.113.{index + 1}" for index in range(20 if IS_CONTROL else 40)]
RECORD_BYTES = 16
POLICIES = {
    "the default policy": {},
    "an allow-list": {"allow_internet_access": False, "allow_out": ["medium.example"]},
}


def serve_queries(server: socket.socket) -> None:
    while True:
        query, client = server.recvfrom(4096)
        end_offset = query.index(0, 12) + 5
        question, options = query[12:end_offset], query[end_offset:]
        addresses = ADDRESSES if question[-4:-2] == b"\0\1" else []
        max_count = (max(512, int.from_bytes(options[3:5], "big")) - end_offset) // RECORD_BYTES
        records = [struct.pack("!HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(it) for it in addresses[:max_count]]
        header = struct.pack("!5H", 0x8180 | (len(addresses) > max_count) << 9, 1, len(records), 0, 0)
        server.sendto(query[:2] + header + question + b"".join(records), client)


def check_domain() -> None:
    isolate_network()
    serve_connections(80, answer_http_request)
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 5353))
    start_task(serve_queries, server)
    cluster = GuestCluster(1, dns_servers="127.0.0.1:5353")
    cluster.create_guest("s1")
    for description, policy in POLICIES.items():
        response = cluster.set_network("s1", **policy)
        assert response.status == 200, f"set the policy: {response}"
        check_equal(fetch_url(cluster, "s1", "http://medium.example/"), "ok", f"the fetch under {description}")


run_case(check_domain)
