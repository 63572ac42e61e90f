#!/usr/bin/env python3
"""A revocation ends the sandbox tokens, signed URLs and open streams that its key has received (deploy.md: Keys).

Steps: a tenant's key creates a sandbox, signs a URL, starts a silent command, and opens a silent stream to a port by
its own binding. A second key connects. The first is revoked.
Expected: all of the first key's are refused or ended, and the second key's work. With --control a third key is revoked,
and all stay valid.
"""

import http.client
import sys
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case, send_request, wait_until
from harness.region_support import IS_CONTROL, Endpoint, hash_key
from harness.runner import start_task

STREAM_TIMEOUT = 10
SILENT_SERVER = """
import socket, time
connection = socket.create_server(("", 8000)).accept()[0]
connection.recv(65536)
connection.sendall(b"HTTP/1.1 200 OK\\r\\ncontent-length: 9\\r\\n\\r\\na")
time.sleep(600)
"""


def open_silent_stream(cluster, binding):
    connection = http.client.HTTPConnection("127.0.0.1", cluster.hosts[binding["host"]].port, timeout=STREAM_TIMEOUT)
    headers = {"Authorization": f"Bearer {binding['token']}"}
    connection.request("GET", f"{urlsplit(binding['url']).path}/ports/8000/", headers=headers)
    response = connection.getresponse()
    assert response.status == 200 and response.read(1) == b"a", f"the port answers {response.status}"
    return response


def is_stream_open(response):
    try:
        response.read()
    except TimeoutError:
        return True
    except (http.client.HTTPException, OSError):
        pass
    return False


def download_file(url):
    parts = urlsplit(url)
    return send_request(parts.port, "GET", f"{parts.path}?{parts.query}").status


def check_tokens():
    cluster = QemuCluster(1)
    api, key_path = Endpoint(cluster, cluster.coordinators[0]), cluster.directory / "gateway-key"
    key_path.write_text(cluster.run_cli("tenant", "create-key", "default", "--gateway").stdout)
    cluster.adapter.stop_process()
    cluster.adapter.start_process("--gateway-key-file", key_path)
    assert wait_until(lambda: send_request(cluster.adapter.port, "GET", "/").status, 20), "no adapter after 20 s"
    keys = [api.create_tenant("acme"), api.create_key("acme"), api.create_key("acme")]
    first = Sandbox.create("base", api_key=f"e2b_{keys[0]}")
    first.files.write("/tmp/server.py", SILENT_SERVER)
    command = first.commands.run("python3 /tmp/server.py", background=True, timeout=0)
    first.commands.run("until grep -q :1F40 /proc/net/tcp; do sleep 0.2; done")
    stream = open_silent_stream(cluster, api.call_api("GET", "sessions", token=keys[0]).json["sessions"][0]["binding"])
    second = Sandbox.connect(first.sandbox_id, api_key=f"e2b_{keys[1]}")
    urls = [sandbox.download_url("/tmp/server.py") for sandbox in (first, second)]
    assert download_file(urls[0]) == 200, f"the signed URL {urls[0]} fails"
    command_ends = []

    def wait_for_command():
        try:
            command.wait()
        except Exception as error:
            command_ends.append(error)

    start_task(wait_for_command)
    assert api.call_api("DELETE", f"tenants/acme/keys/{hash_key(keys[2 if IS_CONTROL else 0])}").status == 204
    check_equal(get_stdout(first, "echo a") == "a\n", IS_CONTROL, "whether the first key's token runs a command")
    check_equal(download_file(urls[0]), 200 if IS_CONTROL else 401, "the status of the first key's URL")
    check_equal(is_stream_open(stream), IS_CONTROL, "whether the stream of the first key's binding is open")
    check_equal(not wait_until(lambda: command_ends, STREAM_TIMEOUT), IS_CONTROL, "whether its command stream is open")
    check_equal(get_stdout(second, "echo a"), "a\n", "the output with the second key's token")
    check_equal(download_file(urls[1]), 200, "the status of the second key's URL")


run_case(check_tokens, timeout=400)
