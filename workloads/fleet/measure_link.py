#!/usr/bin/env python3
"""`measure_link.py PORT` serves zeros. `measure_link.py PORT ADDRESS...` prints a link's speeds."""

import concurrent.futures
import contextlib
import hashlib
import json
import socket
import statistics
import sys
import threading
import time

BLOCK_BYTES = 10_000_000
SERVER_IDLE_TIMEOUT = 120


def serve_connection(connection: socket.socket) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while request := connection.recv(1):
        connection.sendall(bytes(1 if request == b"p" else BLOCK_BYTES))


def time_reads(connection: socket.socket, length: int, count: int) -> float:
    """Returns the median duration of `count` reads, of 1 or BLOCK_BYTES bytes."""
    durations, buffer = [], bytearray(1 << 20)
    for _ in range(count):
        start_time, remaining = time.time(), length
        connection.sendall(b"p" if length == 1 else b"b")
        while remaining:
            if not (received := connection.recv_into(buffer, min(remaining, len(buffer)))):
                raise ConnectionError("the server closed the connection")
            remaining -= received
        durations.append(time.time() - start_time)
    return statistics.median(durations)


def measure_link(port: int, addresses: list[str]) -> dict[str, float]:
    connections = [socket.create_connection((address, port), 20) for address in addresses]
    results = {
        "round_trip_ms": time_reads(connections[0], 1, 100) * 1000,
        "connection_mb_per_second": BLOCK_BYTES / 1e6 / time_reads(connections[0], BLOCK_BYTES, 5),
    }
    start_time = time.time()
    with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
        list(executor.map(lambda each: time_reads(each, BLOCK_BYTES, 5), connections))
    megabytes = 5 * len(connections) * BLOCK_BYTES / 1e6
    results["link_mb_per_second"] = megabytes / (time.time() - start_time)
    data, start_time = b"x" * 100_000_000, time.time()
    hashlib.sha256(data).digest()
    return results | {"sha256_mb_per_second": 100 / (time.time() - start_time)}


def main() -> None:
    port, addresses = int(sys.argv[1]), sys.argv[2:]
    if addresses:
        print(json.dumps({"kind": "link", **measure_link(port, addresses)}))
        return
    listener = socket.create_server(("0.0.0.0", port))
    listener.settimeout(SERVER_IDLE_TIMEOUT)
    with contextlib.suppress(TimeoutError):
        while True:
            connection = listener.accept()[0]
            threading.Thread(target=serve_connection, args=(connection,), daemon=True).start()


if __name__ == "__main__":
    main()
