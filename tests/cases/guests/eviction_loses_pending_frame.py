#!/usr/bin/env python3
"""A guest's process must continue after an eviction, also if it was sending on the network (tutorial.md, step 6).

Steps: a process sends datagrams of 30,000 bytes to a local server on one UDP socket. Five times, stop the guest's
gateway process for 0.5 s, so that the link is full, and then evict and resume the session.
Expected: the process is still sending afterwards.
With --control the gateway continues before each eviction.
"""

import signal
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, send_signal, start_task
from harness.guest_network_support import IS_CONTROL, GuestCluster, find_gateway, isolate_network

EVICTION_COUNT = 5
SENDER_PROGRAM = """
import socket, time
sender, deadline = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.time() + 200
while time.time() < deadline:
    sender.sendto(bytes(30000), ("203.0.113.9", 9000))
"""


def check_sender() -> str:
    isolate_network()
    server, arrival_times = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), []
    server.bind(("203.0.113.9", 9000))

    def record_arrivals() -> None:
        while server.recv(1):
            arrival_times.append(time.monotonic())

    start_task(record_arrivals)
    cluster = GuestCluster(dns_servers="none")
    cluster.create_guest("s1")
    cluster.start_python("s1", SENDER_PROGRAM)
    for _ in range(EVICTION_COUNT):
        gateway_pid = find_gateway()
        time.sleep(1)
        send_signal(gateway_pid, signal.SIGSTOP)
        time.sleep(0.5)
        if IS_CONTROL:
            send_signal(gateway_pid, signal.SIGCONT)
            time.sleep(0.5)
        cluster.evict_session("s1")
        cluster.resume_session("s1")
        # A gateway starts at the first frame, which the sender may no longer provide.
        cluster.run_command("s1", "bash", "-c", "echo > /dev/udp/203.0.113.9/9001")
    time.sleep(3)
    arrival_times.clear()
    time.sleep(10)
    queue = cluster.run_command("s1", "cat", "/proc/net/udp")[1].splitlines()[-1].split()[4]
    # A checkpoint can wake the blocked sender for a few datagrams.
    second_count = len(set(map(int, arrival_times)))
    check_that(second_count >= 5, "datagrams arrive in 5 of 10 seconds", f"tx_queue:rx_queue of the socket is {queue}")
    return f"{len(arrival_times)} datagrams in 10 s"


run_case(check_sender)
