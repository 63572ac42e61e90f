#!/usr/bin/env python3
"""A migration must reset a guest's outbound connections, and no others (sandboxes.md#live-migration).

Steps: in a guest, create a network namespace behind a veth pair and NAT, as a container runtime does. From there,
open one connection to an outside server and wait for data, and one to a server on the guest's own address. Migrate.
Expected: the first fails within 30 s, and the second still works.
With --control both clients run in the guest's main namespace. It needs `ip` and `nft`, which it copies to the guest.
"""

import re
import shutil
import socket
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import check_equal, check_that, get_stdout, run_case, wait_until
from harness.agent_support import IS_CONTROL, SERVER_ADDRESS, start_cluster
from harness.image_support import DEBIAN_DIRECTORY, run_template_build

SETUP = """set -e; export LD_LIBRARY_PATH=/opt PATH=/opt:$PATH; chmod +x /opt/ip /opt/nft
ip netns add box; ip link add outer type veth peer name inner netns box
ip address add 172.17.0.1/24 dev outer; ip link set outer up; echo 1 > /proc/sys/net/ipv4/ip_forward
ip -n box address add 172.17.0.2/24 dev inner; ip -n box link set inner up; ip -n box route add default via 172.17.0.1
nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; }'
nft add rule ip nat out ip saddr 172.17.0.0/24 oifname eth0 masquerade
python3 -c 'import socket
connection = socket.create_server(("", 9001)).accept()[0]
while data := connection.recv(9): connection.sendall(data)' >/dev/null 2>&1 &
"""
CLIENT = f"""import os, socket, sys, time
def connect_when_ready(address):
    for _ in range(100):
        try: return socket.create_connection(address)
        except OSError: time.sleep(0.2)
is_outbound = sys.argv[1] == "outbound"
connection = connect_when_ready(("{SERVER_ADDRESS}", 9000) if is_outbound else ("192.0.0.2", 9001))
open(f"/tmp/{{sys.argv[1]}}.connected", "w")
while not is_outbound and not os.path.exists("/tmp/migrated"): time.sleep(0.2)
try:
    is_outbound or connection.sendall(b"echo")
    print(connection.recv(9))
except OSError as error: print(type(error).__name__)
"""


def check_connections() -> None:
    cluster = start_cluster(2)
    assert (result := run_template_build(cluster, "app", DEBIAN_DIRECTORY / "base.tar")).returncode == 0, result.stderr
    server, sandbox = socket.create_server((SERVER_ADDRESS, 9000)), Sandbox.create("app")
    programs = [shutil.which(name) for name in ("ip", "nft")]
    libraries = re.findall(r"=> (\S+)", subprocess.check_output(["ldd", *programs], text=True))
    for path in map(Path, {*programs, *(it for it in libraries if not re.search(r"/lib[cm]\.so", it))}):
        sandbox.files.write(f"/opt/{path.name}", path.read_bytes())
    sandbox.files.write("/tmp/client.py", CLIENT)
    sandbox.commands.run(SETUP, user="root")
    prefix = "" if IS_CONTROL else "nsenter --net=/run/netns/box"
    for name in ("outbound", "local"):
        sandbox.commands.run(f"{prefix} python3 /tmp/client.py {name} >/tmp/{name} 2>&1 &", user="root")
        assert wait_until(lambda: sandbox.files.exists(f"/tmp/{name}.connected"), 40), f"{name} is not connected"
    connection = server.accept()[0]
    assert cluster.send_command(sandbox.sandbox_id, "migrate").status == 200
    sandbox.files.write("/tmp/migrated", "")
    result = wait_until(lambda: sandbox.files.read("/tmp/outbound"), 30, 0.5)
    print(f"the outside server's socket has error {connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)}")
    check_that(result, "the outbound connection fails within 30 s", result)
    check_equal(get_stdout(sandbox, "sleep 2; cat /tmp/local"), "b'echo'\n", "the connection inside the guest")


run_case(check_connections, 240)
