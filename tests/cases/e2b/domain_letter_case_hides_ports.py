#!/usr/bin/env python3
"""The name that `get_host` returns must reach the guest's port, whatever the letter case of `--domain`.

Steps: start the adapter with `--domain Sandboxes.localhost`, and a web server in a sandbox. Request it with the name
from `get_host` in lower case, which is what browsers, Node.js and httpx send in the `Host` header.
Expected: the server answers.
Options: --control gives the domain in lower case.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_port_headers, run_case, send_request, wait_until

DOMAIN = "sandboxes.localhost" if "--control" in sys.argv else "Sandboxes.localhost"


def check_domain():
    cluster = QemuCluster(1, adapter_flags=f"--domain {DOMAIN}", memory="256MiB")
    sandbox, port = Sandbox.create(timeout=600), cluster.adapter.port
    sandbox.commands.run("python3 -m http.server 8000 >/dev/null 2>&1 &")
    port_headers = get_port_headers(sandbox, 8000)
    assert wait_until(lambda: send_request(port, "GET", "/", headers=port_headers).status == 200, 60), "no server"
    headers = {"Host": sandbox.get_host(8000).lower(), "E2b-Traffic-Access-Token": sandbox.traffic_access_token}
    response = send_request(port, "GET", "/", headers=headers)
    check_equal(response.status, 200, f"GET / with Host: {headers['Host']}")
    return repr(response)


run_case(check_domain)
