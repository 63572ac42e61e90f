"""A region of clusters behind routers, and the tenants and templates that the cases of this directory use."""

import hashlib
import os
import subprocess
import sys
from pathlib import Path

from harness import Cluster, send_request, wait_until
from harness.cluster import Node
from harness.runner import BINARY

IS_CONTROL = "--control" in sys.argv
SMALL_SIZES = {"memory_bytes": 65536, "disk_bytes": 65536}


def join_urls(nodes):
    return ",".join(node.url for node in nodes)


class Endpoint:
    """The API of one coordinator or router, for the tokens of `cluster`."""

    def __init__(self, cluster, node):
        self.cluster, self.node = cluster, node

    def call_api(self, method, path, body=None, token=None, timeout=40, cell=None):
        prefix = f"/cells/{cell}" if cell else ""
        token = token or self.cluster.tokens["operator"]
        return send_request(self.node.port, method, f"{prefix}/v1/{path}", token, body, timeout)

    def run_cli(self, *arguments, token=None, timeout=120):
        argv = [str(argument) for argument in (BINARY, *arguments, "--coordinators", self.node.url)]
        variables = {**os.environ, "SANDPLANE_API_TOKEN": token or self.cluster.tokens["operator"]}
        return subprocess.run(argv, input="", capture_output=True, text=True, timeout=timeout, env=variables)

    def create_tenant(self, name, **quotas):
        """Create a tenant, and return a key of it."""
        response = self.call_api("PUT", f"tenants/{name}", {"quotas": quotas, "generation": 0})
        assert response.status == 201, f"create tenant {name}: {response}"
        return self.create_key(name)

    def create_key(self, tenant):
        key = os.urandom(20).hex()
        response = self.call_api("PUT", f"tenants/{tenant}/keys/{hash_key(key)}", {})
        assert response.status == 201, f"create a key of {tenant}: {response}"
        return key

    def try_template_build(self, name, content, *arguments):
        """Run `template build` for a disk that begins with content."""
        image_path = self.cluster.directory / f"image-{os.urandom(4).hex()}"
        image_path.write_bytes(content.ljust(4096, b"\0"))
        sizes = ("--memory", "64KiB", "--disk", "64KiB")
        return self.run_cli(
            "template", "build", name, "--disk-image", image_path, *sizes, *arguments, *self.cluster.store_arguments
        )

    def build_template(self, name, content, *arguments):
        result = self.try_template_build(name, content, *arguments)
        assert result.returncode == 0, f"template build {name}: {result.stderr}"

    def read_disk(self, session_id, length, token=None):
        return self.call_api("GET", f"sessions/{session_id}/guest/disk?offset=0&length={length}", token=token)


class Region(Endpoint):
    """cell_count clusters with one host each, and a router, to which the methods of Endpoint send requests."""

    def __init__(self, cell_count=2, **cluster_options):
        self.cluster_options = {"host_count": 1, **cluster_options}
        first = Cluster(**self.cluster_options)
        self.cells, self.router_count = [first], 0
        result = first.run_cli("cell", "add", join_urls(first.coordinators))
        assert result.returncode == 0, f"cell add of cell 1: {result.stderr}"
        super().__init__(first, self.start_router().node)
        for _ in range(cell_count - 1):
            result = self.add_cell(self.start_cluster())
            assert result.returncode == 0, f"cell add: {result.stderr}"

    def start_router(self, *flags):
        first, self.router_count = self.cells[0], self.router_count + 1
        router = Node(first.directory, f"router-{self.router_count}")
        router.arguments = ["router", "--listen", f"127.0.0.1:{router.port}", *flags]
        router.arguments += ["--coordinators", ",".join(join_urls(cell.coordinators) for cell in self.cells)]
        router.arguments += ["--api-token-file", first.get_token_path("client")]
        router.start_process()
        assert router.wait_until_ready(), f"{router.name} is not ready: {router.log_path.read_text()[-300:]}"
        return Endpoint(first, router)

    def start_cluster(self):
        self.cells.append(Cluster(first_cell=self.cells[0], **self.cluster_options))
        return self.cells[-1]

    def add_cell(self, cluster):
        return self.run_cli("cell", "add", join_urls(cluster.coordinators), *self.cluster.store_arguments)

    def synchronize_cells(self):
        return self.run_cli("cell", "sync", *self.cluster.store_arguments)

    def stop_cell(self, number):
        for node in self.cells[number - 1].coordinators:
            node.stop_process()

    def restart_cell(self, number):
        for node in self.cells[number - 1].coordinators:
            node.start_process()
        for node in self.cells[number - 1].coordinators:
            assert node.wait_until_ready(), f"{node.name} of cell {number} is not ready"
        assert wait_until(lambda: self.call_api("GET", "sessions").status == 200, 30), f"cell {number} is not served"


def hash_key(key):
    return hashlib.sha256(key.encode()).hexdigest()


def describe_result(result):
    return f"exit code {result.returncode}: {result.stderr.strip()[-330:]}"


def create_largest_policy():
    """Return a network policy at the documented limits: two lists of 256 names with 253 characters each."""
    suffix = f"{'a' * 59}.{'b' * 63}.{'c' * 63}.{'d' * 53}.example"
    return {field: [f"{field[0]}{index:03d}{suffix}" for index in range(256)] for field in ("allow_out", "deny_out")}


def read_resident_mib(node):
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmRSS")) // 1024
