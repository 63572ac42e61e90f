#!/usr/bin/env python3
"""A rotation of the CA that also signs the store's certificate must not stop checkpoints.

Steps: run the store with TLS. Append a new CA to the file that is both --s3-ca-file and --tls-ca-file, as in the
shipped configuration, and send SIGHUP to all nodes. Restart the store with a certificate of the new CA. Write to a
session, and request a checkpoint. Needs `openssl` in PATH.
Expected: the checkpoint succeeds within 20 s. --control restarts the nodes instead of sending SIGHUP.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, wait_until
from harness.clients_support import TlsStoreCluster
from harness.operator_support import create_ca, create_certificate

IS_CONTROL = "--control" in sys.argv


class SharedCaCluster(TlsStoreCluster):
    def _configure_store(self, profile):
        super()._configure_store(profile)
        self.store_arguments += ["--tls-ca-file", self.directory / "store.pem"]


def check_ca_rotation():
    cluster = SharedCaCluster(1)
    directory, nodes = cluster.directory, [*cluster.coordinators, *cluster.hosts.values()]
    session = cluster.create_session("s", b"first")
    cluster.checkpoint_session("s")
    create_ca(directory, "new")
    create_certificate(directory, "new-store", "new")
    with open(directory / "store.pem", "ab") as ca_file:
        ca_file.write((directory / "new.pem").read_bytes())
    for node in nodes:
        if IS_CONTROL:
            node.stop_process()
            node.start_process()
            assert node.wait_until_ready(), f"{node.name} is not ready after its restart"
        else:
            node.process.send_signal(signal.SIGHUP)
            assert wait_until(lambda: "credentials reloaded" in node.log_path.read_text(), 10), (
                f"{node.name}: no reload"
            )
    cluster.store.stop_process()
    cluster.store.set_flag("--tls-certificate-file", directory / "new-store.pem")
    cluster.store.set_flag("--tls-key-file", directory / "new-store.key")
    cluster.store.start_process()
    assert wait_until(lambda: cluster.call_guest(session, "PUT", "disk?offset=0", b"second").status == 200, 10)
    response = cluster.send_command("s", "checkpoint", timeout=20)
    check_that(response.status == 200, "the checkpoint succeeds", response)
    return f"the checkpoint ended with status {response.status} after {response.elapsed:.1f} s"


run_case(check_ca_rotation)
