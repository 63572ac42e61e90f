#!/usr/bin/env python3
"""A roll of healthy hosts must not fail because one replica cannot connect to hosts.

Steps: each host's --advertise-url leads through a proxy that closes the connections of the leader (--follower: of
one follower). Before that, it answers them with 502, and then holds them open.
The other two replicas reach the hosts. Run `fleet roll --no-restart -- true` six times with all three URLs.
Expected: that replica verifies a host without a problem, and each roll exits with 0.
With --control the proxies accept every replica.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, capture_result, check_equal, run_case
from harness.operator_support import IS_CONTROL, spawn_cli


class SourceFilterProxy(Proxy):
    refused_pid = None
    fault = "close"

    def _relay_connection(self, client):
        if self.refused_pid:
            directory, suffix = Path(f"/proc/{self.refused_pid}/fd"), f":{client.getpeername()[1]:04X}"
            links = {capture_result(os.readlink, path) for path in directory.iterdir()}
            rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
            if any(row[1].endswith(suffix) and f"socket:[{row[9]}]" in links for row in rows):
                if self.fault == "hold":
                    time.sleep(40)
                if self.fault == "gateway":
                    client.recv(1 << 16)
                    client.sendall(b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n")
                    time.sleep(0.2)
                return client.close()
        super()._relay_connection(client)


def check_roll():
    cluster = Cluster(2)
    proxies = []
    for host in cluster.hosts.values():
        proxy = SourceFilterProxy(host.port)
        proxies.append(proxy)
        host.stop_process(signal.SIGTERM)
        host.set_flag("--advertise-url", proxy.url)
        host.start_process()
        assert host.wait_until_ready(), f"{host.name} is not ready"
    cluster.create_session("work", b"data")
    leader = cluster.get_leader()
    replica = next(it for it in cluster.coordinators if (it is leader) != ("--follower" in sys.argv))
    for proxy in proxies:
        proxy.refused_pid = None if IS_CONTROL else replica.process.pid
    time.sleep(3)
    # A roll starts at a random replica, so only this request always has the trigger.
    for fault in ("gateway", "hold", "close"):
        SourceFilterProxy.fault = fault
        verification = cluster.call_api("POST", "hosts/host-1/verify", coordinator=replica, timeout=60)
        check_equal(verification.json, {"problem": None}, f"verification by {replica.name} ({fault})")
    for index in range(6):
        flags = ("--no-restart", "--step-timeout", "15s", "--state-file", f"roll-{index}.json")
        roll = spawn_cli(cluster, "roll.log", "fleet", "roll", *flags, command=["true"])
        if not check_equal(roll.wait(100), 0, f"exit code of roll {index}"):
            print(roll.read_log())
            cluster.set_draining("host-1", False)
    assert cluster.get_leader() is leader, "the leader has changed"


run_case(check_roll, 240)
