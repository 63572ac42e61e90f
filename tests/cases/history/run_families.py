#!/usr/bin/env python3
"""Record families of forks while faults occur, and check the record. See README.md."""

import argparse
import shutil
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cell_client import CellClient, add_cell
from check_families import FamilyChecker
from family_client import Caller, FamilyClient, SteadyClient
from faults import COORDINATOR_FLAGS, PROFILES, Faults, get_runtime_directory, inject_faults, migrate_sessions
from record import Record, read_events
from rules import report_results
from tenant_client import HOST_MEMORY, PRESSURE_IDLE_SECONDS, QuotaClient, add_tenant, cause_capacity_pressure

from harness import Cluster, check_equal, check_that, map_concurrently, run_case, start_task, wait_until

MAX_UNSAVED_AGE, CALM_SECONDS = 4, 20
HOST_FLAGS = (
    f"--eviction-grace-period 100ms --max-unsaved-age {MAX_UNSAVED_AGE}s --store-spare-connections 2 "
    f"--max-memory {HOST_MEMORY}"
)


def delete_all(caller: Caller) -> None:
    for snapshot in caller.call_api("GET", "snapshots?limit=1000").json["snapshots"]:
        caller.call_api("DELETE", f"snapshots/{snapshot['name']}")
    sessions = caller.call_api("GET", "sessions?limit=1000").json["sessions"]
    map_concurrently(lambda session: caller.call_api("DELETE", f"sessions/{session['id']}"), sessions)


def list_session_packs(cluster: Cluster) -> list[str]:
    return [it.name for it in cluster.list_objects(".pack") if "templates" not in it.name]


def erase_caches(faults: Faults) -> None:
    cluster = faults.cluster
    for host in cluster.hosts.values():
        # Only a drained host is safe to erase.
        cluster.set_draining(host.name, True)
        check_that(wait_until(lambda host=host: cluster.is_host_drained(host.name), 90), f"{host.name} is drained")
        faults.erase_cache(host)
        cluster.set_draining(host.name, False)
    faults.wait_until_calm()


def create_clients(operator: Caller, options: argparse.Namespace) -> list[FamilyClient]:
    clients: list[FamilyClient] = []
    for index in range(8):
        # The tenants use the names of the first client, which is in the default tenant.
        caller, name = (add_tenant(operator, f"t{index}", {}), "f0") if index >= 4 else (operator, f"f{index}")
        clients.append(FamilyClient(caller, name, f"{options.seed}-{index}", index % 4 == 3))
        clients[-1].damages_packs = options.damage_packs
    clients += [SteadyClient(operator, f"steady{index}", f"{options.seed}-steady{index}", True) for index in range(2)]
    for client in clients[::2]:
        client.rolls_back_automatically = True
    return clients


def run_clients(record: Record, options: argparse.Namespace) -> None:
    cell_faults = [Faults(cell, record, f"{options.seed}-{index}") for index, cell in enumerate(record.cells)]
    for faults in cell_faults:
        faults.wait_until_calm()
    operator = Caller(record, "default", record.cells[0].tokens["operator"])
    clients, quota_client = create_clients(operator, options), QuotaClient(operator)
    stop_event = threading.Event()

    def run_steps(client: FamilyClient | QuotaClient | CellClient) -> None:
        while not stop_event.wait(0.05):
            client.run_step()

    # A family stays in its first session's cell, so those of the second cell start after its addition.
    late_clients = [clients[index] for index in (1, 2, 4, 7, 9) if options.cells > 1]
    tasks = [start_task(run_steps, client) for client in (*clients, quota_client) if client not in late_clients]
    for prefix in ["steady", *[""] * options.migrations][: options.migrations]:
        tasks.append(start_task(migrate_sessions, record, prefix, stop_event))
    cause_capacity_pressure(operator)
    if options.cells > 1:
        cell_client = CellClient(operator)
        tasks.append(start_task(run_steps, cell_client))
        add_cell(cell_faults)
        for client in late_clients:
            client.id_prefix = "cell2-"
            tasks.append(start_task(run_steps, client))
        tasks += [start_task(cell_client.probe_cell, index, stop_event) for index in range(options.cells)]
    time.sleep(CALM_SECONDS)
    inject_faults(cell_faults, options.faults, options.seconds, options.max_gap)
    stop_event.set()
    errors = [task.result() for task in tasks] + map_concurrently(FamilyClient.audit_sessions, clients)
    time.sleep(12)  # Two sweeps.
    errors += map_concurrently(erase_caches, cell_faults)
    errors += map_concurrently(FamilyClient.audit_sessions, clients)
    errors += map_concurrently(FamilyClient.audit_catalog, clients)
    check_equal(list(filter(None, errors)), [], "errors of the clients")
    for cell in record.cells:
        result = cell.verify_fleet()
        check_that(result.returncode == 0, "fleet verify", result.stdout + result.stderr)
    delete_all(operator)  # An operator's listings have those of all tenants.
    for cell in record.cells:
        wait_until(lambda: not list_session_packs(cell), 60, 1)
        check_equal(list_session_packs(cell), [], "leaked packs")
        check_equal([it.name for it in cell.directory.glob("*.log") if "panicked" in it.read_text()], [], "panics")


def check_families(options: argparse.Namespace) -> None:
    options.output_directory.mkdir()
    flags = f"{COORDINATOR_FLAGS} --deleted-retention 10s --pressure-idle-time {PRESSURE_IDLE_SECONDS}s"
    flags, host_flags = f"{flags} {options.coordinator_flags}", f"{HOST_FLAGS} {options.host_flags}"
    cells = [Cluster(3, flags, host_flags, proxy_nodes=True, proxy_store=True)]
    if options.cells > 1:
        cells.append(Cluster(3, flags, host_flags, proxy_nodes=True, proxy_store=True, first_cell=cells[0]))
    record = Record(cells, options.output_directory)
    record.write_event("settings", max_unsaved_age=MAX_UNSAVED_AGE, cell_count=len(cells))
    try:
        run_clients(record, options)
    finally:
        for index, cell in enumerate(record.cells):
            shutil.rmtree(get_runtime_directory(cell), ignore_errors=True)
            for path in cell.directory.glob("*.log"):
                shutil.copy(path, options.output_directory / f"cell-{index}-{path.name}")
        with record.lock:
            events = read_events(options.output_directory)
        check_that(report_results(FamilyChecker(events).check_events()), "the record breaks no promise")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seconds", type=float)
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--faults", default="replay", help=f"any of {list(PROFILES)}, or names of faults")
parser.add_argument("--cells", type=int, choices=(1, 2), default=1)
parser.add_argument("--max-gap", type=float, default=12, help="maximum seconds between two faults")
parser.add_argument("--damage-packs", action="store_true", help="damage the packs that a VM holds, and evict it")
parser.add_argument("--migrations", type=int, default=3, help="number of concurrent migrations of random sessions")
parser.add_argument("--coordinator-flags", default="")
parser.add_argument("--host-flags", default="")
parser.add_argument("--output-directory", type=Path, required=True)
arguments = parser.parse_args()
run_case(lambda: check_families(arguments), arguments.seconds + 900)
