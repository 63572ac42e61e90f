#!/usr/bin/env python3
"""Runs a workload on a fleet of processes on this machine, and prints its main figures last."""

import argparse
import contextlib
import ctypes
import os
import pathlib
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterable, Sequence

from fleet_client import format_host_id

SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
PR_SET_CHILD_SUBREAPER = 36
COORDINATOR_COUNT = 3
Command = Sequence[object]


def start_script(command: Command) -> subprocess.Popen[bytes]:
    return subprocess.Popen([SCRIPT_DIRECTORY / str(command[0]), *map(str, command[1:])])


def run_scripts(commands: Iterable[Command]) -> None:
    for process in list(map(start_script, commands)):
        if process.wait():
            sys.exit(f"error: exit code {process.returncode} from {process.args!r}")


def run_launch(*arguments: object) -> str:
    command = [str(each) for each in (SCRIPT_DIRECTORY / "launch", *arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def kill_descendants() -> None:
    """As a subreaper, this process inherits the nodes from `launch`, and their VMs from them."""
    children_path = pathlib.Path(f"/proc/self/task/{os.getpid()}/children")
    while pids := list(map(int, children_path.read_text().split())):
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:
            os.waitpid(pid, 0)


def find_free_addresses(count: int) -> list[str]:
    with contextlib.ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [f"127.0.0.1:{each.getsockname()[1]}" for each in sockets]


def start_node(name: str, address: str, *arguments: object) -> None:
    """Starts the node and its sampler. `name` is ROLE-INDEX, and names its directory."""
    role = name.split("-")[0]
    os.mkdir(name)
    pid = run_launch(
        role, "secrets", f"{os.getcwd()}/{name}/data", f"{name}/node.log", address, *arguments
    )
    path, token = ("_admin/v1/counters", "admin") if role == "store" else ("metrics", "metrics")
    start_script(
        ["sample_machine.py", f"--output={name}/samples", f"--process-id={pid}"]
        + [f"--metrics-url=http://{address}/{path}", f"--metrics-token-file=secrets/{token}-token"]
        + [f"--cache-directory={name}/data/cache"]
    )


def run_fleet(arguments: argparse.Namespace, output_directory: pathlib.Path) -> list[str]:
    """Runs in the current directory, and returns the names of the phases that ran."""
    workload = tomllib.loads(arguments.workload.read_text())
    settings = workload["local"]
    host_count, shard_count = settings["host_count"], settings["shard_count"]
    store_address, *addresses = find_free_addresses(1 + COORDINATOR_COUNT + host_count)
    store_url = f"http://{store_address}"
    urls = ",".join(f"http://{address}" for address in addresses[:COORDINATOR_COUNT])
    run_launch("secrets", "secrets")
    run_launch("pool", "pool", settings["pool_size"])
    start_node("store-000", store_address, arguments.store_profile)
    for index, address in enumerate(addresses[:COORDINATOR_COUNT]):
        start_node(f"coordinator-{index:03}", address, index + 1, urls, store_url)
    flags = [f"--max-vms={settings['max_vms']}", *shlex.split(arguments.host_flags)]
    flags.append(f"--cache-size={round(settings['cache_mib'] * arguments.cache_factor)}MiB")
    for index, address in enumerate(addresses[COORDINATOR_COUNT:]):
        host_id = format_host_id(index)
        start_node(host_id, address, host_id, urls, store_url, f"http://{address}", *flags)

    load = [f"--workload={arguments.workload}", "--pool=pool/before/memory"]
    load += [f"--coordinators={urls}", "--api-token-file=secrets/operator-token"]
    run_scripts(
        ["populate_host.py", *load, f"--host-index={i}", f"--output={format_host_id(i)}/records"]
        for i in range(host_count)
    )
    start_time = time.time()
    os.mkdir("load-000")
    start_script(["sample_machine.py", "--output=load-000/samples", f"--process-id={os.getpid()}"])
    load += [f"--host-count={host_count}", f"--shard-count={shard_count}", "--start-delay=2"]
    load += [f"--stores={store_url}", "--admin-token-file=secrets/admin-token"]
    load += ["--output=load-000/records", f"--case={arguments.case}"]
    run_scripts(["run_load.py", *load, f"--shard={shard}"] for shard in range(shard_count))
    run_scripts(
        ["pack_records.py", node, output_directory / f"{node}.json.xz", "--start-time", start_time]
        for node in pathlib.Path().glob("*-[0-9][0-9][0-9]")
    )
    for log_path in pathlib.Path().glob("*/node.log"):
        (output_directory / f"{log_path.parent}.log").write_bytes(log_path.read_bytes())
    return [phase["name"] for phase in workload["phase"] if phase["case"] == arguments.case]


def main() -> None:
    def resolve_path(text: str) -> pathlib.Path:
        return pathlib.Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=resolve_path, help="the sandplane binary")
    parser.add_argument(
        "--workload", type=resolve_path, default=SCRIPT_DIRECTORY / "local-small.toml"
    )
    parser.add_argument("--case", default="waves", help="selects the workload's phases")
    parser.add_argument("--cache-factor", type=float, default=1, help="multiplies `cache_mib`")
    parser.add_argument("--host-flags", default="", help="as in --host-flags='--read-back'")
    parser.add_argument(
        "--store-profile", type=resolve_path, default=SCRIPT_DIRECTORY / "store-profile.toml"
    )
    parser.add_argument("--data-directory", default="/dev/shm", help="for the temporary files")
    parser.add_argument("--output-directory", type=resolve_path, help="keeps the records and logs")
    arguments = parser.parse_args()
    os.environ["SANDPLANE_BIN"] = str(arguments.program)
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="fleet-", dir=arguments.data_directory) as directory:
        os.chdir(directory)
        output_directory = arguments.output_directory or pathlib.Path("results")
        output_directory.mkdir(parents=True, exist_ok=True)
        try:
            names = run_fleet(arguments, output_directory)
        finally:
            kill_descendants()
        # The first phase is the warm-up.
        windows = names[1:] + [f"{names[1]}:{names[-1]}"] * (len(names) > 2)
        run_scripts([["summarize.py", output_directory, *windows]])


if __name__ == "__main__":
    main()
