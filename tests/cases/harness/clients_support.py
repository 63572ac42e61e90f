"""Clusters on other S3 servers, a minimal S3 client, and an HTTP proxy with a hook for each request."""

import contextlib
import hashlib
import hmac
import json
import os
import random
import re
import resource
import shutil
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import quote

from .cluster import Cluster
from .network import send_request
from .runner import BINARY, start_task, wait_until

ACCESS_KEY_ID = BUCKET = "sandplane"


def find_program(variable, name):
    path = os.environ.get(variable) or shutil.which(name)
    assert path, f"set {variable}, or put {name} in PATH"
    return path


def send_s3_request(port, secret_key, method, key="", query=None, body=b""):
    """Send one path-style request for BUCKET, signed with AWS Signature Version 4."""
    path = quote(f"/{BUCKET}/{key}" if key else f"/{BUCKET}")
    query_text = "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted((query or {}).items()))
    timestamp, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers = {"host": f"127.0.0.1:{port}", "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
    header_lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
    canonical_request = "\n".join([method, path, query_text, header_lines, ";".join(headers), body_hash])
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    request_hash = hashlib.sha256(canonical_request.encode()).hexdigest()
    signature = f"AWS4{secret_key}".encode()
    for part in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"):
        signature = hmac.digest(signature, part.encode(), "sha256")
    headers["Authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY_ID}/{scope}, "
        f"SignedHeaders={';'.join(headers)}, Signature={signature.hex()}"
    )
    return send_request(port, method, f"{path}?{query_text}".removesuffix("?"), None, body, 30, headers)


class TlsStoreCluster(Cluster):
    """Runs the product's store with TLS, under which it sends no `102 Processing`. Needs `openssl` in PATH."""

    def _configure_store(self, profile):
        super()._configure_store(profile)
        key_path, certificate_path = self.directory / "store.key", self.directory / "store.pem"
        argv = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "1", "-subj", "/CN=store"]
        argv += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=critical,CA:FALSE"]
        subprocess.run([*argv, "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True)
        self.store.arguments += ["--tls-certificate-file", certificate_path, "--tls-key-file", key_path]
        self.store_arguments[1] = f"https://127.0.0.1:{self.store.port}"
        self.store_arguments += ["--s3-ca-file", certificate_path]


def list_s3_keys(port: int, secret_key: str, prefix: str) -> list[str]:
    keys, query = [], {"list-type": 2, "prefix": prefix}
    for _ in range(100):
        response = send_s3_request(port, secret_key, "GET", "", query)
        assert response.status == 200, f"listing of prefix={prefix!r}: {response}"
        keys += re.findall("<Key>(.*?)</Key>", response.body.decode())
        token = re.search("<NextContinuationToken>([^<]+)<", response.body.decode())
        if not token:
            break
        query["continuation-token"] = token[1]
    return keys


class S3Cluster(Cluster):
    """A cluster with S3 access for the case itself."""

    def call_s3(self, method, key="", query=None, body=b""):
        return send_s3_request(self.store.port, self.tokens["s3"], method, key, query, body)

    def list_keys(self, prefix=""):
        return list_s3_keys(self.store.port, self.tokens["s3"], prefix)


class ExternalStoreCluster(S3Cluster):
    """Runs the server that get_store_command describes instead of the product's store."""

    def _configure_store(self, _profile):
        self.store.start_process = self.start_store

    def start_store(self):
        argv, variables = self.get_store_command()
        with open(self.store.log_path, "ab") as log:
            self.store.process = subprocess.Popen(
                list(map(str, argv)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**os.environ, **variables}
            )
        is_ready = wait_until(
            lambda: self.call_s3("PUT").status in (200, 409) and self.call_s3("PUT", "ready", body=b"1").status == 200,
            90,
            0.3,
        )
        assert is_ready, f"the S3 server is not ready: {self.store.log_path.read_text()[-500:]}"


class MinioCluster(ExternalStoreCluster):
    """Needs MINIO_PROGRAM or `minio` in PATH. drive_count above 1 selects erasure coding."""

    drive_count = 1

    def get_store_command(self):
        drives = [self.store.data_directory / f"drive-{index}" for index in range(self.drive_count)]
        argv = [find_program("MINIO_PROGRAM", "minio"), "server", "--address", f"127.0.0.1:{self.store.port}", *drives]
        variables = {"MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": self.tokens["s3"], "MINIO_CI_CD": "on"}
        return argv, {**variables, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(self.directory)}


class SeaweedCluster(ExternalStoreCluster):
    """Needs WEED_PROGRAM or `weed` in PATH, and a network namespace of its own."""

    def _configure_store(self, profile):
        super()._configure_store(profile)
        # SeaweedFS names Unix sockets in /tmp after its ports, so servers in different namespaces need different ports.
        names = ["master.port", "volume.port", "filer.port"]
        names += [f"{service}.port.grpc" for service in ("master", "volume", "filer", "s3")]
        self.ports = dict(zip(names, random.sample(range(10000, 30000), len(names)), strict=False))

    def get_store_command(self):
        credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": self.tokens["s3"]}]
        identity = {"name": "sandplane", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        config_path = self.directory / "s3.json"
        config_path.write_text(json.dumps({"identities": [identity]}))
        argv = [find_program("WEED_PROGRAM", "weed"), "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3"]
        argv += [f"-dir={self.store.data_directory}", f"-s3.port={self.store.port}", f"-s3.config={config_path}"]
        argv += ["-master.volumeSizeLimitMB=256", "-volume.max=64", "-master.telemetry=false", "-s3.port.iceberg=0"]
        return [*argv, *(f"-{name}={port}" for name, port in self.ports.items())], {"HOME": str(self.directory)}

    def remove_sockets(self):
        """Remove the Unix sockets that this server created in /tmp."""
        for port in (self.store.port, *self.ports.values()):
            for path in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                path.unlink()


def read_message(reader, has_body=True):
    """Return the head and the raw body of one HTTP/1.1 message, or (b"", b"") at the end of the stream."""
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        line = reader.readline()
        if not line:
            return b"", b""
        head += line
    if head.startswith(b"HTTP/1.1 102"):
        return read_message(reader, has_body)
    length = re.search(rb"(?im)^content-length: *(\d+)", head)
    if not has_body or not re.search(rb"(?im)^transfer-encoding: *chunked", head):
        return head, reader.read(int(length[1])) if length and has_body else b""
    body, chunk_length = b"", None
    while chunk_length != 0:
        line = reader.readline()
        chunk_length = int(line, 16)
        body += line + reader.read(chunk_length + 2)
    return head, body


class HttpProxy:
    """Relays whole HTTP requests to target_port.

    handle_request(head, body, forward) returns the bytes of the response, or None to close the connection.
    forward() sends the request on a new connection and returns the bytes of the target's response.
    """

    def __init__(self, target_port, handle_request=None):
        self.target_port = target_port
        self.handle_request = handle_request or (lambda _head, _body, forward: forward())
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.port = self.listener.getsockname()[1]
        self.url = f"http://127.0.0.1:{self.port}"
        start_task(self._accept_connections)

    def forward_request(self, head, body):
        with socket.create_connection(("127.0.0.1", self.target_port), timeout=600) as server:
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                server.sendall(head + body)
            return b"".join(read_message(server.makefile("rb"), not head.startswith(b"HEAD")))

    def _accept_connections(self):
        for client, _ in iter(self.listener.accept, None):
            start_task(self._serve_connection, client)

    def _serve_connection(self, client):
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with client, client.makefile("rb") as reader:
            for head, body in iter(lambda: read_message(reader), (b"", b"")):
                response = self.handle_request(head, body, lambda: self.forward_request(head, body))
                if not response:
                    return
                client.sendall(response)
                if re.search(rb"(?im)^connection: *close", response.partition(b"\r\n\r\n")[0]):
                    return


def use_store_proxy(cluster, node, handle_request=None):
    """Restart node with an HttpProxy between it and the store, and return the proxy."""
    proxy = HttpProxy(cluster.store.port, handle_request)
    node.stop_process()
    node.set_flag("--s3-endpoint", proxy.url)
    node.start_process()
    assert node.wait_until_ready(), f"{node.name} is not ready after its restart"
    return proxy


def restart_with_file_limit(node, file_limit):
    """Restart node with file_limit as its soft and hard limit on open files."""

    def set_file_limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))

    node.stop_process()
    with open(node.log_path, "ab") as log:
        argv = [str(argument) for argument in (BINARY, *node.arguments)]
        node.process = subprocess.Popen(argv, stdout=log, stderr=log, preexec_fn=set_file_limit)
    assert node.wait_until_ready(), f"{node.name} is not ready after its restart"
