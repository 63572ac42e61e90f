#!/usr/bin/env python3
"""Step 1 of the CA rotation must not stop the cluster when an editor saves the CA file with a byte order mark.

Steps: run coordinators and hosts with TLS and --lease-duration 6s. Append a new CA to --tls-ca-file, and save the file
with a UTF-8 byte order mark and CRLF, as a Windows editor does; `openssl verify` accepts it. Send SIGHUP to all nodes.
Open connections hide the effect, so then restart replica 1 and the host's agent.
--control saves the file with CRLF only. Needs `openssl` in PATH.
Expected: a write succeeds afterwards. Each node trusts both CAs, or logs `reload failed` and keeps the old one,
in which case the file is corrected before the restarts.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.operator_support import IS_CONTROL, create_ca, create_certificate, enable_tls


def check_ca_rotation():
    cluster = Cluster(1, coordinator_flags=SHORT_LEASE_FLAGS)
    directory = cluster.directory
    create_ca(directory, "old")
    create_ca(directory, "new")
    create_certificate(directory, "node", "old")
    ca_path = directory / "ca.pem"
    ca_path.write_bytes((directory / "old.pem").read_bytes())
    enable_tls(cluster, directory / "node.pem", directory / "node.key", ca_path)

    def run_cli(*arguments):
        return cluster.run_cli(*arguments, "--tls-ca-file", directory / "old.pem", "--timeout", "10s")

    assert wait_until(lambda: run_cli("session", "create", "s1").returncode == 0, 30), "the cluster does not serve"
    write_arguments = ("session", "write", "s1", "--file", directory / "old.pem")
    assert run_cli(*write_arguments).returncode == 0, "the first write failed"

    bundle = b"".join((directory / name).read_bytes() for name in ("old.pem", "new.pem")).replace(b"\n", b"\r\n")
    ca_path.write_bytes(bundle if IS_CONTROL else b"\xef\xbb\xbf" + bundle)
    subprocess.run(["openssl", "verify", "-CAfile", ca_path, directory / "node.pem"], check=True, capture_output=True)
    nodes = [*cluster.coordinators, *cluster.hosts.values()]
    for node in nodes:
        node.process.send_signal(signal.SIGHUP)
    time.sleep(2)

    def count_logs(text):
        return sum(text in node.log_path.read_text() for node in nodes)

    if count_logs("reload failed"):
        ca_path.write_bytes(bundle)
    for node in (cluster.coordinators[0], cluster.hosts["host-1"]):
        node.stop_process(signal.SIGTERM)
        node.start_process()
    time.sleep(10)
    for text in ("credentials reloaded", "reload failed", "no secure connection"):
        print(f"{count_logs(text)} of {len(nodes)} nodes logged {text!r}")
    status, write = run_cli("fleet", "status"), run_cli(*write_arguments)
    check_equal((status.returncode, status.stderr[:120]), (0, ""), "fleet status")
    check_equal((write.returncode, write.stderr[:200]), (0, ""), "session write")
    return f"fleet status exits with {status.returncode} and session write with {write.returncode}"


run_case(check_ca_rotation)
