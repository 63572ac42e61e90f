#!/usr/bin/env python3
"""A guest must reach a domain that its policy allows, whatever the size of the DNS answer (sandboxes.md, Network).

Steps: a local DNS server truncates UDP replies above the query's limit, and also answers over TCP. `medium.example`
has 40 addresses, which exceed 512 bytes, and `large.example` has 90, which exceed the guest's EDNS limit of 1,200.
A guest fetches both under the default policy, under an allow-list that names them, and with an unrelated domain denied.
Expected: every fetch succeeds.
With --control each name has 20 addresses.
"""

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

ADDRESS_COUNTS = {"medium.example": 40, "large.example": 90}
POLICIES = {
    "the default policy": {},
    "an allow-list": {"allow_internet_access": False, "allow_out": list(ADDRESS_COUNTS)},
    "an unrelated denied domain": {"deny_out": ["unrelated.example"]},
}


def check_domains() -> None:
    isolate_network()
    serve_connections(80, answer_http_request)
    addresses = [f"203.0.113.{index}" for index in range(1, 101)]
    server = DnsServer({name: addresses[: 20 if IS_CONTROL else count] for name, count in ADDRESS_COUNTS.items()})
    cluster = GuestCluster(1, dns_servers=server.address)
    cluster.create_guest("s1")
    for description, policy in POLICIES.items():
        response = cluster.set_network("s1", **policy)
        assert response.status == 200, f"set the policy: {response}"
        for name in ADDRESS_COUNTS:
            check_equal(fetch_url(cluster, "s1", f"http://{name}/"), "ok", f"{name} under {description}")


run_case(check_domains)
