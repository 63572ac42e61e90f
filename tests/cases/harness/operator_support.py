"""Support for the cases in operator/: `sandplane dev`, background commands and an installed binary."""

import json
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from . import cluster as cluster_module
from .processes import list_descendants, read_arguments
from .runner import BINARY, wait_until

IS_CONTROL = "--control" in sys.argv[1:]


class DevCluster:
    """One data directory of `sandplane dev`, across several starts. It listens on free loopback ports."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="dev-"))
        self.data_directory = self.directory / "sandplane-data"
        self.description_path = self.data_directory / "cluster.json"
        self.process, self.log_path, self.start_count = None, None, 0

    def spawn_process(self, *flags):
        self.start_count += 1
        self.log_path = self.directory / f"dev-{self.start_count}.log"
        argv = [BINARY, "dev", "--data-dir", self.data_directory, "--port", "0", *flags]
        with open(self.log_path, "wb") as log:
            self.process = subprocess.Popen(list(map(str, argv)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start_process(self, *flags):
        self.spawn_process(*flags)
        wait_until(lambda: "The cluster is ready" in self.read_log() or self.process.poll() is not None, 60)
        assert "The cluster is ready" in self.read_log(), f"dev is not ready: {self.read_log()[-400:]}"

    def stop_process(self, signal_number=signal.SIGINT):
        self.process.send_signal(signal_number)
        return self.process.wait(60)

    def read_log(self):
        return self.log_path.read_text()

    def read_description(self):
        return json.loads(self.description_path.read_text())

    def run_cli(self, *arguments, stdin="", timeout=60):
        argv = [BINARY, *arguments, "--cluster", self.data_directory]
        return subprocess.run(list(map(str, argv)), input=stdin, capture_output=True, text=True, timeout=timeout)

    def require_cli(self, *arguments, **options):
        result = self.run_cli(*arguments, **options)
        assert result.returncode == 0, f"{arguments}: {result.stderr}"
        return result.stdout

    def get_session(self, session_id):
        return json.loads(self.require_cli("session", "get", session_id, "--json"))

    def read_disk(self, session_id, length):
        """Return the first `length` bytes of the disk as text, or the CLI's error."""
        result = self.run_cli("session", "read", session_id, "--length", length)
        return result.stdout if result.returncode == 0 else result.stderr.strip()

    def list_vms(self):
        """Return the pids of the live VM processes of this data directory."""

        def is_vm(argv):
            return argv[1:2] == ["vm"] and argv[2].startswith(str(self.data_directory))

        return [pid for pid in list_descendants() if is_vm(read_arguments(pid))]


def spawn_cli(cluster, log_name, *arguments, command=(), **options):
    """Start the CLI as the operator of `cluster`. `command` follows `--`. The output goes to log_name."""
    urls = ",".join(node.url for node in cluster.coordinators)
    argv = [cluster_module.BINARY, *arguments, "--coordinators", urls]
    argv += ["--api-token-file", cluster.get_token_path("operator"), *(["--", *command] if command else [])]
    log_path = cluster.directory / log_name
    with open(log_path, "wb") as log:
        process = subprocess.Popen(
            list(map(str, argv)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=cluster.directory, **options
        )
    process.read_log = log_path.read_text
    return process


def install_binary(source):
    """Replace the binary that every later node and command runs, as install(1) does."""
    path = Path(tempfile.gettempdir()) / "sandplane"
    path.unlink(missing_ok=True)
    shutil.copy(source, path)
    cluster_module.BINARY = path


def create_ca(directory, name):
    """Create NAME.pem and NAME.key with the commands of deploy.md. Needs `openssl` in PATH."""
    _run_openssl(directory, name, "-days", "3650", "-subj", f"/CN={name}")


def create_certificate(directory, name, ca_name):
    """Create NAME.pem and NAME.key for 127.0.0.1."""
    extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    _run_openssl(
        directory, name, "-subj", f"/CN={name}", "-CA", f"{ca_name}.pem", "-CAkey", f"{ca_name}.key", *extensions
    )


def _run_openssl(directory, name, *arguments):
    argv = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
    argv += ["-keyout", f"{name}.key", "-out", f"{name}.pem", *arguments]
    subprocess.run(argv, cwd=directory, check=True, capture_output=True)


def enable_tls(cluster, certificate_path, key_path, ca_path):
    """Restart the coordinators and hosts of `cluster` with TLS. The store keeps using plaintext."""
    nodes = [*cluster.coordinators, *cluster.hosts.values()]
    for node in nodes:
        node.stop_process(signal.SIGTERM)
        node.url = node.url.replace("http:", "https:")
    for node in nodes:
        node.set_flag("--coordinators", ",".join(peer.url for peer in cluster.coordinators))
        if "--advertise-url" in node.arguments:
            node.set_flag("--advertise-url", node.url)
        node.arguments += ["--tls-certificate-file", certificate_path, "--tls-key-file", key_path]
        node.arguments += ["--tls-ca-file", ca_path]
        node.start_process()
