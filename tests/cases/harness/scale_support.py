"""A cluster whose hosts are behind network links of limited bandwidth. It needs root, `ip`, `tc` and `nsenter`."""

import os
import subprocess

from .cluster import Cluster
from .processes import enter_network_namespace
from .runner import BINARY, wait_until

SERVER_ADDRESS = "198.18.0.1"


def create_network_namespace():
    """Return the pid of a process that keeps a new network namespace until the case ends."""
    process = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
    own_namespace = os.readlink("/proc/thread-self/ns/net")
    assert wait_until(lambda: os.readlink(f"/proc/{process.pid}/ns/net") != own_namespace, 10, 0.01), "unshare failed"
    return process.pid


def run_script(script, namespace_pid=None):
    prefix = ["nsenter", "--net", "--target", str(namespace_pid)] if namespace_pid else []
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


class ShapedLinkCluster(Cluster):
    """The store, the coordinators and the clients share one private network namespace, and each host has its own.

    Each host reaches the others through its own router, whose token bucket filter is the host's link. The router is a
    separate hop, so that TCP fills its queue as it fills that of a switch. Send guest requests through a coordinator.
    """

    def __init__(self, host_count, coordinator_flags="", host_flags="", **options):
        enter_network_namespace()
        run_script(f"ip address add {SERVER_ADDRESS}/32 dev lo")
        host_flags = f"--allow-plaintext --s3-allow-plaintext {host_flags}"
        super().__init__(host_count, f"--allow-plaintext {coordinator_flags}", host_flags, **options)

    def _configure_hosts(self, flags, proxy_store):
        for index, host in enumerate(self.hosts.values(), 1):
            self._connect_host(host, index)
        super()._configure_hosts(flags, proxy_store)
        self.store.arguments.append("--allow-plaintext")
        for host in self.hosts.values():
            host.set_flag("--s3-endpoint", f"http://{SERVER_ADDRESS}:{self.store.port}")
            host.wait_until_ready = lambda name=host.name: wait_until(
                lambda: self.get_host(name).get("state") == "ready", 30
            )
        for node in self.nodes:
            node.start_process = lambda node=node: self._start_node(node)

    @staticmethod
    def _connect_host(host, index):
        host.router_pid, host.namespace_pid = create_network_namespace(), create_network_namespace()
        subnet = f"198.18.{index}"
        host.address = f"{subnet}.6"
        run_script(
            f"ip link add link{index} type veth peer name uplink netns {host.router_pid};"
            f"ip address add {subnet}.1/30 dev link{index}; ip link set link{index} up;"
            f"ip route add {host.address} via {subnet}.2 src {SERVER_ADDRESS}"
        )
        run_script(
            f"ip link add downlink type veth peer name eth0 netns {host.namespace_pid};"
            f"ip address add {subnet}.2/30 dev uplink; ip address add {subnet}.5/30 dev downlink;"
            f"ip link set uplink up; ip link set downlink up; ip route add {SERVER_ADDRESS} via {subnet}.1;"
            "echo 1 > /proc/sys/net/ipv4/ip_forward",
            host.router_pid,
        )
        run_script(
            f"ip link set lo up; ip address add {host.address}/30 dev eth0; ip link set eth0 up;"
            f"ip route add {SERVER_ADDRESS} via {subnet}.5",
            host.namespace_pid,
        )

    def _create_link(self, source, target):
        return f"http://{getattr(target, 'address', SERVER_ADDRESS)}:{target.port}"

    @staticmethod
    def _start_node(node):
        node.set_flag("--listen", f"0.0.0.0:{node.port}")
        prefix = ["nsenter", "--net", "--target", node.namespace_pid] if hasattr(node, "namespace_pid") else []
        argv = [str(argument) for argument in (*prefix, BINARY, *node.arguments)]
        with open(node.log_path, "ab") as log:
            node.process = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def limit_host_links(self, megabits_per_second, queue_milliseconds):
        """Limit both directions of every host's link. A packet is dropped only if the link's queue is full."""
        options = f"rate {megabits_per_second}mbit burst 256k latency {queue_milliseconds}ms"
        script = ";".join(f"tc qdisc replace dev {device} root tbf {options}" for device in ("uplink", "downlink"))
        for host in self.hosts.values():
            run_script(script, host.router_pid)

    def call_guest(self, session, method, path, body=None, timeout=30):
        return self.call_api(method, f"sessions/{session['id']}/guest/{path}", body, timeout)
