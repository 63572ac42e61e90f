#!/usr/bin/env python3
"""Measures cold resumes of a QEMU guest, and what each of several commands reads and dirties.

Usage: measure.py CLUSTER_DIRECTORY TEMPLATE [ROUND_COUNT]

It needs `sandplane` in PATH and an otherwise unused `sandplane dev --driver qemu` on this machine.
Each sample resumes one session on another host, runs one command and evicts the session.
"""

import json
import statistics
import struct
import subprocess
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

MIB = 1 << 20
SESSION = f"measure-{time.time_ns()}"
SETUP = "cp -r /usr/lib/python3.11/{asyncio,email,json} . && git init -q"
COMMIT = "git add -A && git -c user.name=a -c user.email=a@example.com commit -qm edit"
COMMANDS = {
    "true": "true",
    "Python imports": "python3 -c 'import asyncio, json, sqlite3'",
    "edit and git commit": f"date >> json/tool.py && {COMMIT}",
    "grep the Python library": "grep -rc import /usr/lib/python3.11 --include='*.py' > /dev/null",
    "write a 32 MiB file": "head -c 32M /dev/urandom > data && sync && rm data",
}
PHASES = ["manifest", "create_vm", "working_set", "device_state"]
COLUMNS = [
    *(f"{phase} ms" for phase in PHASES),
    "resume call ms",
    "first answer ms",
    "command ms",
    "repeated command ms",
    "store faults",
    "fault wait ms",
    "first answer MiB",
    "memory read MiB",
    "disk read MiB",
    "dirty MiB",
    "uploaded MiB",
]

cluster = Path(sys.argv[1] if len(sys.argv) > 2 else sys.exit(__doc__))
hosts = json.loads((cluster / "cluster.json").read_text())["hosts"]


def run_session_command(*arguments: str) -> Any:
    command = ["sandplane", "session", *arguments, SESSION, "--cluster", str(cluster), "--json"]
    return json.loads(subprocess.check_output(command))


def send_request(url: str, token: str, body: bytes | None = None) -> bytes:
    headers = {"authorization": f"Bearer {token}", "content-type": "application/connect+json"}
    with urllib.request.urlopen(urllib.request.Request(url, body, headers)) as response:
        return bytes(response.read())


def run_guest_command(binding: Any, command: str) -> float:
    """Returns the elapsed milliseconds."""
    script = f"{command} && echo -n '[ok]'"
    message = json.dumps({"process": {"cmd": "/bin/bash", "args": ["-c", script]}}).encode()
    body = struct.pack(">BI", 0, len(message)) + message
    start_time = time.monotonic()
    events = send_request(f"{binding['url']}/process.Process/Start", binding["token"], body)
    if b"W29rXQ==" not in events:  # The output is in base64.
        sys.exit(f"{command} failed: {events!r}")
    return (time.monotonic() - start_time) * 1000


def read_metrics(host: Any) -> defaultdict[str, float]:
    token = (cluster / "secrets/metrics-token").read_text().strip()
    lines = send_request(f"{host['url']}/metrics", token).decode().splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return defaultdict(float, {n.removeprefix("sandplane_host_"): float(v) for n, v in pairs})


def find_qemu_process() -> Path:
    supervisor = subprocess.check_output(["pgrep", "--oldest", "--full", f"/{SESSION}/"], text=True)
    child = subprocess.check_output(["pgrep", "--parent", supervisor.strip(), "qemu"], text=True)
    return Path("/proc", child.strip())


def get_touched_memory(qemu: Path) -> float:
    """Returns the resident MiB of the mapping of guest memory."""
    mapping = (qemu / "smaps").read_text().split(" /memory\n")[1]
    return int(mapping.split("Rss:")[1].split()[0]) / 1024


def get_read_bytes(qemu: Path) -> int:
    return int((qemu / "io").read_text().split()[1])


def evict_session(host: Any) -> None:
    run_session_command("evict")
    while read_metrics(host)["vms"] > 0:
        time.sleep(0.05)


def take_sample(host: Any, command: str) -> list[float]:
    """Returns one value for each of COLUMNS."""
    before, start_time = read_metrics(host), time.monotonic()
    binding = run_session_command("resume", "--host", host["id"])["binding"]
    resume_millis = (time.monotonic() - start_time) * 1000
    first_answer_millis = run_guest_command(binding, "true")
    qemu = find_qemu_process()
    first_answer_memory, read_bytes = get_touched_memory(qemu), get_read_bytes(qemu)
    command_millis = [run_guest_command(binding, command) for _ in range(2)]
    reads = [get_touched_memory(qemu), (get_read_bytes(qemu) - read_bytes) / MIB]
    evict_session(host)
    after = read_metrics(host)
    change = {name: value - before[name] for name, value in after.items()}
    return [
        *(change[f"restore_{phase}_seconds_sum"] * 1000 for phase in PHASES),
        resume_millis,
        first_answer_millis,
        *command_millis,
        change["restore_cache_fault_seconds_count"] + change["restore_store_fault_seconds_count"],
        (change["restore_cache_fault_seconds_sum"] + change["restore_store_fault_seconds_sum"])
        * 1000,
        first_answer_memory,
        *reads,
        change["captured_bytes_total"] / MIB,
        change["uploaded_bytes_total"] / MIB,
    ]


def main() -> None:
    session = run_session_command("create", "--template", sys.argv[2])
    run_guest_command(session["binding"], f"{SETUP} && {COMMIT}")
    host_index = [host["id"] for host in hosts].index(session["host"])
    evict_session(hosts[host_index])
    samples = defaultdict(list)
    for _ in range(int(sys.argv[3]) if len(sys.argv) > 3 else 5):
        for name, command in COMMANDS.items():
            host_index = (host_index + 1) % len(hosts)
            samples[name].append(take_sample(hosts[host_index], command))
    run_session_command("delete")
    samples["all"] = [sample for group in samples.values() for sample in group]
    print("| Median (maximum) |", " | ".join(samples), "|")
    print("|---" * (len(samples) + 1) + "|")
    for index, column in enumerate(COLUMNS):
        groups = ([sample[index] for sample in group] for group in samples.values())
        cells = (f"{statistics.median(group):.0f} ({max(group):.0f})" for group in groups)
        print(f"| {column} |", " | ".join(cells), "|")


main()
