"""Downloads that are cut while nginx is in front of the adapter."""

import os
import shutil
import subprocess

from e2b import Sandbox

from . import MIB, Proxy, QemuCluster, capture_result, check_that, send_request, start_task, wait_until
from .network import allocate_port
from .operator_support import _run_openssl, create_ca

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
            proxy_http_version {http_version};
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


def start_nginx(directory, upstream_url, http_version):
    """Start nginx in directory, and return its port."""
    program = os.environ.get("NGINX_BIN") or shutil.which("nginx")
    assert program, "nginx is not on PATH, and NGINX_BIN is not set"
    directory.mkdir()
    port = allocate_port()
    config = NGINX_CONFIG.format(listen_port=port, upstream_url=upstream_url, http_version=http_version)
    (directory / "nginx.conf").write_text(config)
    subprocess.Popen([program, "-p", directory, "-c", "nginx.conf", "-e", "error.log"], stdin=subprocess.DEVNULL)
    return port


def enable_adapter_tls(cluster):
    directory, adapter = cluster.directory, cluster.adapter
    create_ca(directory, "ca")
    extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    _run_openssl(directory, "node", "-subj", "/CN=node", "-CA", "ca.pem", "-CAkey", "ca.key", *extensions)
    adapter.arguments += ["--tls-certificate-file", directory / "node.pem", "--tls-key-file", directory / "node.key"]
    adapter.url = adapter.url.replace("http:", "https:")
    restart_adapter(cluster, None)


def connect_sdk_with_tls(cluster: QemuCluster) -> None:
    """Make the SDKs reach the adapter with TLS, and so with HTTP/2. Call it before their first request."""
    enable_adapter_tls(cluster)
    url, ca_path = cluster.adapter.url, str(cluster.directory / "ca.pem")
    os.environ.update(E2B_API_URL=url, E2B_SANDBOX_URL=url, SSL_CERT_FILE=ca_path, NODE_EXTRA_CA_CERTS=ca_path)
    assert wait_until(lambda: send_request(cluster.adapter.port, "GET", "/").status, 20), "no adapter after 20 s"


def pause_sandbox(_cluster, sandbox):
    sandbox.pause(request_timeout=120)


def restart_host_agent(cluster, sandbox):
    host = cluster.get_sandbox_host(sandbox)
    host.stop_process()
    host.start_process()
    assert host.wait_until_ready(), f"{host.name} is not ready after its restart"


def restart_adapter(cluster, _sandbox):
    cluster.adapter.stop_process()
    cluster.adapter.start_process()


def check_cut_downloads(http_version, has_tls):
    cluster, figures = QemuCluster(1, host_flags="--eviction-grace-period 100ms"), []
    if has_tls:
        enable_adapter_tls(cluster)
    counter = CountingProxy(start_nginx(cluster.directory / "nginx", cluster.adapter.url, http_version))
    assert wait_until(lambda: send_request(counter.port, "GET", "/healthz").status == 200, 20), "no nginx after 20 s"
    os.environ.update(E2B_API_URL=counter.url, E2B_SANDBOX_URL=counter.url)
    sandbox = Sandbox.create()
    sandbox.commands.run(f"truncate -s {FILE_BYTES} archive.tar")
    for operation in (pause_sandbox, restart_host_agent, restart_adapter):
        assert wait_until(lambda: capture_result(sandbox.files.exists, "archive.tar") is True, 30), "no guest"
        counter.reply_byte_count = 0
        download = start_task(sandbox.files.read, "archive.tar", format="bytes", request_timeout=100)
        assert wait_until(lambda: counter.reply_byte_count > MIB, 30, 0.01), "the download did not start"
        operation(cluster, sandbox)
        result = download.result(110)
        has_failed = isinstance(result, Exception)
        outcome = type(result).__name__ if has_failed else f"returned {len(result)} of {FILE_BYTES} bytes"
        check_that(has_failed or len(result) == FILE_BYTES, f"{operation.__name__}: read fails or is complete", outcome)
        figures.append(f"{operation.__name__}: {outcome}")
    return "; ".join(figures)
