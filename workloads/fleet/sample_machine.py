#!/usr/bin/env python3
"""Appends a JSON line with this machine's counters and a node's metrics in each interval."""

import argparse
import collections
import contextlib
import itertools
import json
import os
import pathlib
import random
import shutil
import socket
import threading
import time
import urllib.request

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
DISK_COLUMNS = {"read_sectors": 5, "written_sectors": 9, "busy_ms": 12}
PROBE_PERIOD = 15.0
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def read_proc(name: str) -> str:
    try:
        with open(f"/proc/{name}", errors="replace") as file:
            return file.read()
    except OSError:
        return ""


def read_machine_counters() -> dict[str, int]:
    ticks = map(int, read_proc("stat").split()[1:9])
    counters = {f"cpu.{state}": count for state, count in zip(CPU_STATES, ticks, strict=True)}
    for line in read_proc("net/dev").splitlines()[2:]:
        row = line.replace(":", " ").split()
        if row[0] != "lo":
            counters[f"received_kib.{row[0]}"] = int(row[1]) >> 10
            counters[f"sent_kib.{row[0]}"] = int(row[9]) >> 10
    for row in map(str.split, read_proc("diskstats").splitlines()):
        if int(row[7]) and not row[2].startswith("loop"):
            counters |= {f"{name}.{row[2]}": int(row[i]) for name, i in DISK_COLUMNS.items()}
    for name in ("cpu", "io"):
        if text := read_proc(f"pressure/{name}"):
            counters[f"pressure_ms.{name}"] = int(text.split("total=")[1].split()[0]) // 1000
    counters["available_mib"] = int(read_proc("meminfo").split("MemAvailable:")[1].split()[0]) >> 10
    return counters


class ProcessSampler:
    """Sums CPU ticks by program, and for `sandplane` by subcommand."""

    def __init__(self, process_id: str | None) -> None:
        self.process_id = process_id
        self.processes: dict[str, tuple[str, int]] = {}
        self.ticks: collections.Counter[str] = collections.Counter()

    def read_counters(self) -> dict[str, int]:
        processes = {}
        resident_pages: collections.Counter[str] = collections.Counter()
        pids = [self.process_id] if self.process_id else filter(str.isdigit, os.listdir("/proc"))
        for pid in pids:
            head, _, tail = read_proc(f"{pid}/stat").rpartition(")")
            if not (fields := tail.split()):
                continue
            name, previous_ticks = self.processes.get(pid, ("", 0))
            if not name:
                arguments = read_proc(f"{pid}/cmdline").split("\0")
                name = head.partition("(")[2] if arguments[0] else "kernel"
                if "sandplane" in os.path.basename(arguments[0]):
                    name = arguments[1]
            processes[pid] = name, int(fields[11]) + int(fields[12])
            self.ticks[name] += max(processes[pid][1] - previous_ticks, 0)
            resident_pages[name] += int(fields[21])
        self.processes = processes
        counters = {f"ticks.{name}": count for name, count in self.ticks.items() if count > 20}
        return counters | {f"resident_mib.{n}": c >> 8 for n, c in resident_pages.most_common(2)}


def read_metrics(url: str, token: str) -> dict[str, int]:
    """Converts seconds to milliseconds and bytes to KiB. A store's counters are JSON."""
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    try:
        text = OPENER.open(request, timeout=1).read().decode()
    except OSError:
        return {}
    if text.startswith("{"):
        rows = list(json.loads(text).items())
    else:
        lines = [line for line in text.splitlines() if line[0] != "#" and "_bucket{" not in line]
        rows = [line.removeprefix("sandplane_").rsplit(" ", 1) for line in lines]
    metrics = {}
    for name, value in rows:
        is_duration = "_seconds" in name and not name.endswith("_count")
        scale = 1000 if is_duration else 1 / 1024 if "_bytes" in name else 1
        metrics[name.replace("_seconds", "_ms").replace("_bytes", "_kib")] = round(
            float(value) * scale
        )
    return metrics


def probe_addresses(addresses: list[str], port: int, round_trips: list[int]) -> None:
    """Times a TCP handshake or its refusal with each address once in PROBE_PERIOD."""
    random.shuffle(addresses)
    while True:
        for address in addresses:
            socket_address, start_time = (socket.gethostbyname(address), port), time.time()
            with contextlib.suppress(OSError):
                socket.create_connection(socket_address, timeout=2).close()
            round_trips.append(round((time.time() - start_time) * 1e6))
            time.sleep(PROBE_PERIOD / len(addresses))


def measure_directory_mib(directory: pathlib.Path) -> int:
    block_count = 0
    for path in directory.glob("*"):
        with contextlib.suppress(FileNotFoundError):
            block_count += path.stat().st_blocks
    return block_count >> 11


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=pathlib.Path, required=True)
    parser.add_argument("--interval", type=int, default=2)
    parser.add_argument("--cache-directory", type=pathlib.Path)
    parser.add_argument("--metrics-url")
    parser.add_argument("--metrics-token-file", type=pathlib.Path)
    parser.add_argument("--probe-addresses", nargs="*", default=[])
    parser.add_argument("--probe-port", type=int, default=7407)
    parser.add_argument("--process-id", help="count only this process, on a shared machine")
    arguments = parser.parse_args()
    output, sampler = arguments.output.open("a", buffering=1), ProcessSampler(arguments.process_id)
    round_trips: list[int] = []
    if arguments.probe_addresses:
        probe_arguments = arguments.probe_addresses, arguments.probe_port, round_trips
        threading.Thread(target=probe_addresses, args=probe_arguments, daemon=True).start()
    # The random offset keeps the machines' samplers from running at the same instant.
    offset = random.uniform(0, arguments.interval)
    for number in itertools.count():
        time.sleep(arguments.interval - (time.time() - offset) % arguments.interval)
        sample = {"time_ms": round(time.time() * 1000)}
        sample |= read_machine_counters() | sampler.read_counters()
        if round_trips:
            sample["round_trip_100us"] = round_trips[-1] // 100
            round_trips.clear()
        if number % 10 == 0:
            sample["free_mib"] = shutil.disk_usage(arguments.output).free >> 20
            if arguments.cache_directory:
                sample["cache_mib"] = measure_directory_mib(arguments.cache_directory)
        if arguments.metrics_url:
            token = arguments.metrics_token_file.read_text().strip()
            sample |= read_metrics(arguments.metrics_url, token)
        output.write(json.dumps(sample, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    main()
