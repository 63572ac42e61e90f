#!/usr/bin/env python3
"""A host whose certificate no client accepts must not read as healthy, and receive new sessions.

Needs `openssl` in PATH.
Steps: run two hosts with TLS. Replace the certificate of host-2 with one that expires after 5 s, and reload it. Restart
the replicas one at a time, which closes their open connections. Create 6 sessions, and read each through a coordinator.
Expected: each session that got 201 answers, since host-1 has room; and `fleet hosts` does not call host-2 ready and
healthy.
With --control the new certificate is valid for a day.
"""

import http.client
import signal
import ssl
import subprocess
import sys
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import harness.network
from harness import Cluster, check_equal, check_that, run_case
from harness.operator_support import IS_CONTROL, create_ca, create_certificate, enable_tls

CA_CONFIGURATION = """[ca]
default_ca = local
[local]
database = index.txt
new_certs_dir = .
rand_serial = yes
default_md = sha256
policy = names
x509_extensions = extensions
[names]
commonName = supplied
[extensions]
subjectAltName = IP:127.0.0.1
basicConstraints = CA:FALSE
"""


def renew_certificate(directory, name, lifetime_seconds):
    (directory / "ca.cnf").write_text(CA_CONFIGURATION)
    (directory / "index.txt").touch()
    end_date = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + lifetime_seconds))
    for command in (
        f"req -new -key {name}.key -subj /CN={name} -out {name}.csr",
        f"ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -in {name}.csr -out {name}.pem "
        f"-enddate {end_date}",
    ):
        subprocess.run(["openssl", *command.split()], cwd=directory, check=True, capture_output=True)


def check_expired_certificate():
    cluster = Cluster(2)
    directory, host = cluster.directory, cluster.hosts["host-2"]
    create_ca(directory, "ca")
    for name in ("node", "host"):
        create_certificate(directory, name, "ca")
    enable_tls(cluster, directory / "node.pem", directory / "node.key", directory / "ca.pem")
    connect = partial(http.client.HTTPSConnection, context=ssl.create_default_context(cafile=directory / "ca.pem"))
    harness.network.http = SimpleNamespace(
        client=SimpleNamespace(HTTPConnection=connect, HTTPException=http.client.HTTPException)
    )
    host.stop_process()
    host.set_flag("--tls-certificate-file", directory / "host.pem")
    host.set_flag("--tls-key-file", directory / "host.key")
    host.start_process()
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "a node is not ready with TLS"
    renew_certificate(directory, "host", 86400 if IS_CONTROL else 5)
    host.process.send_signal(signal.SIGHUP)
    time.sleep(6)
    for node in cluster.coordinators:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        assert node.wait_until_ready(), f"{node.name} is not ready after its restart"
    time.sleep(30)

    failures = []
    for index in range(6):
        cluster.create_session(f"work-{index}")
        response = cluster.read_disk(f"work-{index}", 1)
        failures += [response] * (response.status != 200)
    check_equal(len(failures), 0, f"number of new sessions that do not answer {failures[:1]}")
    record = cluster.get_host(host.name)
    condition = (record["state"], record["health"])
    check_that(IS_CONTROL or condition != ("ready", "healthy"), "host-2 is reported as faulty", condition)
    status = cluster.run_cli("fleet", "status", "--tls-ca-file", directory / "ca.pem")
    summary = f"{len(failures)} of 6 new sessions do not answer; host-2 is {condition}"
    return f"{summary}; fleet status exits with {status.returncode}"


run_case(check_expired_certificate)
