"""A cluster on loopback, each of whose nodes can run a different build of `sandplane`."""

import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

COORDINATORS = ["1", "2", "3"]
TIMEOUT_SECONDS = 300
T = TypeVar("T")


def wait_until(description: str, condition: Callable[[], T]) -> T:
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.05)
    return result


def assert_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{description} is {actual!r:.2000}, expected {expected!r:.2000}")


def send_request(method: str, url: str, token: str, body: bytes = b"") -> tuple[int, bytes]:
    """Returns the status and the body of the response."""
    address = urlsplit(url).netloc
    headers = {"authorization": f"Bearer {token}", "content-type": "application/connect+json"}
    with contextlib.closing(http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)) as client:
        client.request(method, url.removeprefix(f"http://{address}"), body, headers)
        response = client.getresponse()
        return response.status, response.read()


class Cluster:
    """The nodes that `sandplane dev` configures, as children of this process."""

    def __init__(self, directory: Path) -> None:
        description = json.loads((directory / "cluster.json").read_text())
        nodes = [*description["coordinators"], *description["hosts"], description["store"]]
        self.directory = directory
        self.token: str = description["api_token"]
        self.nodes = {node["id"]: node for node in nodes}
        self.hosts: list[str] = [host["id"] for host in description["hosts"]]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def get_data_directory(self, node: str) -> Path:
        return Path(self.nodes[node]["data_dir"])

    def read_log(self, node: str) -> str:
        """Returns the log of the node's latest process."""
        return Path(self.nodes[node]["log_file"]).read_text()

    def spawn_nodes(self, program: Path, nodes: Iterable[str], *flags: str) -> None:
        for node in nodes:
            assert node not in self.processes, f"node {node} has not been stopped"
            with open(self.nodes[node]["log_file"], "w") as log:
                command = [program, *self.nodes[node]["argv"][1:], *flags]
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def is_ready(self, node: str) -> bool:
        assert_equal(f"the exit code of node {node}", self.processes[node].poll(), None)
        try:
            status, _ = send_request("GET", f"{self.nodes[node]['url']}/readyz", "")
        except ConnectionError:
            return False
        return status == 200 or node == "store"

    def wait_for_nodes(self, nodes: list[str]) -> None:
        wait_until(f"nodes {nodes} are ready", lambda: all(map(self.is_ready, nodes)))

    def start_nodes(self, program: Path, nodes: list[str], *flags: str) -> None:
        self.spawn_nodes(program, nodes, *flags)
        self.wait_for_nodes(nodes)

    def signal_nodes(self, nodes: Iterable[str], number: signal.Signals) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)

    def stop_nodes(self, nodes: Iterable[str], number: signal.Signals = signal.SIGKILL) -> None:
        started_nodes = [node for node in nodes if node in self.processes]
        self.signal_nodes(started_nodes, number)
        for node in started_nodes:
            self.processes[node].wait(TIMEOUT_SECONDS)
            del self.processes[node]

    @contextlib.contextmanager
    def pause_nodes(self, *nodes: str) -> Iterator[None]:
        self.signal_nodes(nodes, signal.SIGSTOP)
        yield
        self.signal_nodes(nodes, signal.SIGCONT)

    def list_vm_pids(self, host: str) -> list[int]:
        arguments = b"\0%b\0sandplane-vm-" % bytes(self.get_data_directory(host))
        pids = []
        for name in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):  # The process has exited.
                if arguments in Path("/proc", name, "cmdline").read_bytes():
                    pids.append(int(name))
        return sorted(pids)

    def signal_vms(self, host: str, number: signal.Signals) -> None:
        for pid in self.list_vm_pids(host):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill_host(self, host: str) -> None:
        """Kills the agent and the VMs, and keeps their files."""
        self.stop_nodes([host])
        self.signal_vms(host, signal.SIGKILL)
        wait_until(f"{host} has no VM", lambda: not self.list_vm_pids(host))

    def call_api(self, request_line: str, body: Any = None, error_status: int | None = None) -> Any:
        """Calls coordinator 1, and expects `error_status` or else success."""
        method, path = request_line.split()
        data = b"" if body is None else json.dumps(body).encode()
        url = f"{self.nodes['1']['url']}/v1/{path}"
        status, response = send_request(method, url, self.token, data)
        actual_error = status if status >= 300 else None
        assert_equal(f"the error of {request_line} ({response!r})", actual_error, error_status)
        return json.loads(response or "null")

    def run_cli(self, program: Path, *arguments: str | Path) -> None:
        environment = os.environ | {"SANDPLANE_CLUSTER": str(self.directory)}
        result = subprocess.run([program, *arguments], env=environment, capture_output=True)
        assert_equal(f"the exit code of {result}", result.returncode, 0)

    def get_session(self, session: str) -> Any:
        return self.call_api(f"GET sessions/{session}")

    def list_sessions(self) -> Any:
        return self.call_api("GET sessions?limit=1000")["sessions"]

    def get_host(self, host: str) -> Any:
        return next(it for it in self.call_api("GET hosts")["hosts"] if it["id"] == host)

    def wait_for_session(self, session: str, state: str) -> None:
        wait_until(f"{session} is {state}", lambda: self.get_session(session)["state"] == state)

    def wait_for_host(self, host: str, *states: str) -> None:
        wait_until(f"{host} is in {states}", lambda: self.get_host(host)["state"] in states)

    def change_session(
        self, session: str, action: str, error_status: int | None = None, **fields: object
    ) -> Any:
        """Requests `action`, by default at the current epoch."""
        body = {"epoch": self.get_session(session)["epoch"], **fields}
        return self.call_api(f"POST sessions/{session}/{action}", body, error_status)

    def change_host(self, host: str, action: str) -> None:
        """Requests `action` at the current generation."""
        body = {"generation": self.get_host(host)["generation"]}
        self.call_api(f"POST hosts/{host}/{action}", body)

    def evict_session(self, session: str) -> None:
        self.change_session(session, "evict")
        self.wait_for_session(session, "idle")


@contextlib.contextmanager
def create_cluster(program: Path, *dev_flags: str | Path) -> Iterator[Cluster]:
    """Yields an initialized cluster in a temporary directory, with every node stopped."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())).resolve()
        command = [program, "dev", "--data-dir", directory, "--port=0", *dev_flags]
        with subprocess.Popen(list(map(str, command)), stderr=subprocess.PIPE, text=True) as dev:
            try:
                path = directory / "cluster.json"
                wait_until("dev is ready", lambda: dev.poll() is not None or path.exists())
                assert dev.returncode is None, f"dev failed: {dev.communicate()[1]}"
                cluster, description = Cluster(directory), path.read_text()
            finally:
                dev.terminate()
            dev.communicate()
        path.write_text(description)
        for node in cluster.nodes.values():
            # A bound socket keeps the kernel from assigning the port of a stopped node.
            reservation = stack.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", urlsplit(node["url"]).port))
        try:
            yield cluster
        except Exception:
            for node in cluster.nodes:
                tail = cluster.read_log(node).splitlines()[-10:]
                print(f"--- log of node {node}", *tail, sep="\n", file=sys.stderr)
            raise
        finally:
            cluster.stop_nodes(cluster.nodes)
            for host in cluster.hosts:
                cluster.kill_host(host)
