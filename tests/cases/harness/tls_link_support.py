"""A PacketLinkCluster whose coordinators and hosts use TLS. Needs `openssl` in PATH."""

import http.client
import ssl
import types

from . import network
from .lifecycle_support import PacketLinkCluster
from .operator_support import _run_openssl, create_ca


class TlsPacketLinkCluster(PacketLinkCluster):
    def _create_link(self, source, target):
        return super()._create_link(source, target).replace("http:", "https:")

    def _configure_hosts(self, flags, proxy_store):
        super()._configure_hosts(flags, proxy_store)
        nodes, directory = self.nodes[1:], self.directory
        addresses = {self.get_link_address(source, target) for source in (None, *nodes) for target in nodes}
        names = ",".join(f"IP:{address}" for address in ("127.0.0.1", *addresses))
        create_ca(directory, "ca")
        extensions = ["-addext", f"subjectAltName={names}", "-addext", "basicConstraints=CA:FALSE"]
        _run_openssl(directory, "node", "-subj", "/CN=node", "-CA", "ca.pem", "-CAkey", "ca.key", *extensions)
        for node in nodes:
            node.url = node.url.replace("http:", "https:")
            node.arguments += [
                "--tls-certificate-file",
                directory / "node.pem",
                "--tls-key-file",
                directory / "node.key",
            ]
            node.arguments += ["--tls-ca-file", directory / "ca.pem"]
        context, tls_ports = ssl.create_default_context(cafile=directory / "ca.pem"), {node.port for node in nodes}

        def create_connection(host, port, timeout):
            if port in tls_ports:
                return http.client.HTTPSConnection(host, port, timeout=timeout, context=context)
            return http.client.HTTPConnection(host, port, timeout=timeout)

        client = types.SimpleNamespace(HTTPConnection=create_connection, HTTPException=http.client.HTTPException)
        network.http = types.SimpleNamespace(client=client)
