#!/usr/bin/env python3
"""A guest must resolve names while one of the host's DNS servers works (sandboxes.md, Network).

Steps: give a host two local DNS servers, of which the first answers SERVFAIL, and later REFUSED. A guest fetches a
name that the second one knows.
Expected: both fetches succeed, as they do for a program of the host whose resolv.conf lists the same servers.
With --control the first server does not answer, which the gateway handles.
"""

import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case
from harness.guest_network_support import (
    IS_CONTROL,
    DnsServer,
    GuestCluster,
    answer_http_request,
    fetch_url,
    isolate_network,
    serve_connections,
)

RESPONSE_CODES = {"SERVFAIL": 2, "REFUSED": 5}


def check_failover() -> str:
    isolate_network()
    serve_connections(80, answer_http_request)
    failing_server, working_server = DnsServer({}), DnsServer({"mirror.example": ["203.0.113.9"]})
    silent_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    silent_socket.bind(("127.0.0.1", 0))
    first_address = f"127.0.0.1:{silent_socket.getsockname()[1]}" if IS_CONTROL else failing_server.address
    cluster = GuestCluster(1, dns_servers=f"{first_address},{working_server.address}")
    cluster.create_guest("s1")
    for description, failing_server.response_code in RESPONSE_CODES.items():
        check_equal(fetch_url(cluster, "s1", "http://mirror.example/"), "ok", f"the fetch after {description}")
    return f"{failing_server.query_count} queries to the first server, {working_server.query_count} to the second"


run_case(check_failover)
