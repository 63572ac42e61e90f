#!/usr/bin/env python3
"""A download that is cut must fail, also behind a load balancer that uses HTTP/1.0 towards the adapter.

nginx 1.22 does that by default. Without Content-Length, such a response ends when its connection closes.

Steps: put nginx with `proxy_http_version 1.0` in front of the adapter. Read a 200 MiB file with `files.read`. While
the download runs, pause the sandbox, restart its host agent, or restart the adapter.
Expected: each read raises an exception or returns the whole file.

NGINX_BIN (default: `nginx` on PATH) names nginx. `--control` sets `proxy_http_version 1.1`.
"""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, Proxy, QemuCluster, capture_result, check_that, run_case, send_request, start_task, wait_until
from harness.network import allocate_port

IS_CONTROL = "--control" in sys.argv
FILE_BYTES = 200 * MIB
NGINX_CONFIG = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
    access_log off;
    client_body_temp_path body;
    proxy_temp_path proxy;
    fastcgi_temp_path fastcgi;
    uwsgi_temp_path uwsgi;
    scgi_temp_path scgi;
    server {{
        listen 127.0.0.1:{listen_port};
        location / {{
            proxy_pass {upstream_url};
            {version_directive}
        }}
    }}
}}
"""


class CountingProxy(Proxy):
    """Counts the response bytes, which shows when a download has started."""

    reply_byte_count = 0

    def _filter_replies(self, chunks):
        for chunk in chunks:
            self.reply_byte_count += len(chunk)
            yield chunk


def start_nginx(directory, upstream_url):
    """Start nginx in directory, and return its port."""
    program = os.environ.get("NGINX_BIN") or shutil.which("nginx")
    assert program, "nginx is not on PATH, and NGINX_BIN is not set"
    directory.mkdir()
    port, version_directive = allocate_port(), f"proxy_http_version {'1.1' if IS_CONTROL else '1.0'};"
    config = NGINX_CONFIG.format(listen_port=port, upstream_url=upstream_url, version_directive=version_directive)
    (directory / "nginx.conf").write_text(config)
    subprocess.Popen([program, "-p", directory, "-c", "nginx.conf", "-e", "error.log"], stdin=subprocess.DEVNULL)
    assert wait_until(lambda: send_request(port, "GET", "/healthz").status == 200, 20), "no nginx after 20 s"
    return port


def pause_sandbox(cluster, sandbox):
    sandbox.pause(request_timeout=120)


def restart_host_agent(cluster, sandbox):
    host = cluster.get_sandbox_host(sandbox)
    host.stop_process()
    host.start_process()
    assert host.wait_until_ready(), f"{host.name} is not ready after its restart"


def restart_adapter(cluster, sandbox):
    cluster.adapter.stop_process(signal.SIGKILL)
    cluster.adapter.start_process()
    assert wait_until(lambda: send_request(cluster.adapter.port, "GET", "/healthz").status == 200, 20), "no adapter"


def check_cut_downloads():
    cluster, figures = QemuCluster(1, host_flags="--eviction-grace-period 100ms"), []
    counter = CountingProxy(start_nginx(cluster.directory / "nginx", cluster.adapter.url))
    sandbox = Sandbox.create()
    sandbox.commands.run(f"truncate -s {FILE_BYTES} archive.tar")
    for operation in (pause_sandbox, restart_host_agent, restart_adapter):
        balanced_sandbox = Sandbox.connect(sandbox.sandbox_id, api_url=counter.url, sandbox_url=counter.url)
        assert wait_until(lambda: capture_result(sandbox.files.exists, "archive.tar") is True, 30), "no guest"
        counter.reply_byte_count = 0
        download = start_task(balanced_sandbox.files.read, "archive.tar", format="bytes", request_timeout=100)
        assert wait_until(lambda: counter.reply_byte_count > MIB, 30, 0.01), "the download did not start"
        operation(cluster, sandbox)
        result = download.result(110)
        has_failed = isinstance(result, Exception)
        outcome = type(result).__name__ if has_failed else f"returned {len(result)} of {FILE_BYTES} bytes"
        check_that(has_failed or len(result) == FILE_BYTES, f"{operation.__name__}: read fails or is complete", outcome)
        figures.append(f"{operation.__name__}: {outcome}")
    return "; ".join(figures)


run_case(check_cut_downloads)
