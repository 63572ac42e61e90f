#!/usr/bin/env python3
"""A guest port's response of unknown size must fail if the adapter is killed, also behind nginx with TLS upstream.

nginx 1.22 uses HTTP/1.0 by default, so a response without Content-Length ends when its connection closes.

Steps: put nginx with `proxy_pass https://...` in front of the adapter. Request an endless chunked response from a
server in the guest, and kill the adapter after the first 64 KiB.
Expected: the client's read fails, or the adapter refuses the response with a 502 that names the remedy.

NGINX_BIN (default: `nginx` on PATH) names nginx. Needs `openssl` in PATH. With `--control` nginx uses HTTP/1.1.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_port_headers, run_case, send_request, start_task, wait_until
from harness.leads_support import IS_CONTROL
from harness.nginx_support import CountingProxy, enable_adapter_tls, start_nginx

SERVER = r"""
import socket, time

listener = socket.create_server(("127.0.0.1", 8000))
open("listening", "w").close()
stream, _ = listener.accept()
stream.recv(65536)
stream.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
while True:
    stream.sendall(b"2000\r\n" + bytes(0x2000) + b"\r\n")
    time.sleep(0.05)
"""


def check_cut_port_response():
    cluster = QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.files.write("server.py", SERVER)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 & until test -e listening; do sleep 0.2; done")
    enable_adapter_tls(cluster)
    nginx_port = start_nginx(cluster.directory / "nginx", cluster.adapter.url, "1.1" if IS_CONTROL else "1.0")
    assert wait_until(lambda: send_request(nginx_port, "GET", "/healthz").status == 200, 20), "no nginx after 20 s"
    counter = CountingProxy(nginx_port)
    request = start_task(send_request, counter.port, "GET", "/", timeout=30, headers=get_port_headers(sandbox, 8000))
    assert wait_until(lambda: counter.reply_byte_count > 1 << 16 or request.done(), 30), "the response did not start"
    cluster.adapter.stop_process()
    response = request.result()
    if not IS_CONTROL and response.status == 502 and "proxy_http_version 1.1" in str(response.body):
        return f"refused: {response.body}"
    check_equal(response.status, 0, "status of the cut response, where 0 is a failed read")
    return f"a complete {response.status} of {len(response.body)} bytes" if response.status else repr(response)


run_case(check_cut_port_response)
