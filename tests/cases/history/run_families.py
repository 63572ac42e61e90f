#!/usr/bin/env python3
"""Check families of forks against docs/recovery.md and docs/sandboxes.md while faults occur. See README.md."""

import argparse
import os
import random
import shutil
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from family_client import FamilyClient, Record
from tenant_client import QuotaClient, add_tenant

from harness import Cluster, Proxy, check_equal, check_that, map_concurrently, run_case, start_task, wait_until
from harness.cluster import Node
from harness.move_support import restart_replica, run_store_command, start_store_copy
from harness.recovery_support import HostSupervisor, confirm_silent_hosts, get_problems

COORDINATOR_FLAGS = "--suspect-timeout 5s --lease-duration 15s --host-lost-timeout 40s --sweep-interval 5s"
HOST_FLAGS = "--eviction-grace-period 100ms --max-unsaved-age 4s --store-spare-connections 2"


def get_runtime_directory(cluster: Cluster) -> Path:
    return Path("/dev/shm") / cluster.directory.name


class Faults:
    """Each public method injects one fault, and undoes it."""

    def __init__(self, cluster: Cluster, record: Record, seed: int) -> None:
        self.cluster, self.record, self.random = cluster, record, random.Random(seed)
        self.cluster_id = cluster.call_api("GET", "cluster").json["id"]
        # The hosts reach the replicas through proxies, so that new replicas can run beside the former ones.
        self.proxies = [Proxy(node.port) for node in cluster.coordinators]
        for host in cluster.hosts.values():
            host.stop_process()
            host.arguments += ["--zone", f"zone-of-{host.name}"]
            host.set_flag("--coordinators", ",".join(proxy.url for proxy in self.proxies))
        self.supervisor = HostSupervisor(cluster, 3600)
        self.replica_count, self.store_count = 3, 1

    def _sleep(self, max_seconds: float) -> None:
        time.sleep(self.random.uniform(0, max_seconds))

    def _choose_host(self) -> Node:
        return self.random.choice(list(self.cluster.hosts.values()))

    def _stop_replicas(self) -> None:
        for node in self.cluster.coordinators:
            node.process.kill()
        for node in self.cluster.coordinators:
            node.stop_process()

    def _start_recovery(self, erases_data: bool = True) -> None:
        for node in self.cluster.coordinators:
            if erases_data:
                node.erase_data()
            node.start_process("--restore-cluster", self.cluster_id)

    def _is_recovered(self) -> bool:
        problems = get_problems(self.cluster)
        return problems is not None and not problems.keys() & {"recovering", "no_quorum", "stale"}

    def wait_until_calm(self) -> None:
        def is_calm() -> bool:
            nodes = [*self.cluster.coordinators, *self.cluster.hosts.values()]
            hosts = self.cluster.call_api("GET", "hosts").json.get("hosts", [{}])
            return all(it.get("state") == "ready" for it in hosts) and all(it.wait_until_ready(0.1) for it in nodes)

        if not wait_until(lambda: self._is_recovered() and is_calm(), 150, 0.5):
            self.record.report_violation("not_recovered", "cluster", get_problems(self.cluster))
            raise TimeoutError("the cluster is not ready 150 s after a fault")

    def lose_replicas(self) -> None:
        self._stop_replicas()
        self._start_recovery()

    def lose_unarchived_tail(self) -> None:
        self.cluster.set_store_profile(put_latency="1500ms")
        time.sleep(3)
        self._stop_replicas()
        self.cluster.set_store_profile()
        self._start_recovery()

    def interrupt_recovery(self) -> None:
        self.cluster.set_store_profile(put_latency="200ms", get_latency="20ms")
        self.lose_replicas()
        for _ in range(self.random.randint(1, 3)):
            self._sleep(5)
            self._stop_replicas()
            self._start_recovery(erases_data=self.random.random() < 0.5)
        self.cluster.set_store_profile()
        self.record.witness_lost_at = float("inf")  # An agent exits at the end of each recovery.

    def fail_store_in_recovery(self) -> None:
        self.cluster.set_store_profile(error_probability=self.random.choice((0.3, 1.0)))
        self._sleep(3)
        self.lose_replicas()
        self._sleep(3)
        self.cluster.set_store_profile()
        self._sleep(2)
        self.cluster.store.process.send_signal(signal.SIGSTOP)
        self._sleep(8)
        self.cluster.store.process.send_signal(signal.SIGCONT)

    def pause_host_in_recovery(self) -> None:
        host = self._choose_host()
        host.process.send_signal(signal.SIGSTOP)
        self._sleep(3)
        self.lose_replicas()
        self._sleep(20)
        host.process.send_signal(signal.SIGCONT)

    def restart_agent_in_recovery(self) -> None:
        self.record.witness_lost_at = float("inf")
        self.cluster.set_store_profile(put_latency="1s")
        time.sleep(2)
        self._stop_replicas()
        self._sleep(1)
        self._choose_host().process.kill()
        self.cluster.set_store_profile()
        self._start_recovery()

    def lose_host_in_recovery(self) -> None:
        host = self._choose_host()
        self.record.witness_lost_at = self.record.crashed_at[host.name] = float("inf")
        self.supervisor.excluded.add(host.name)
        self._stop_replicas()
        host.crash_host()
        host.erase_data()
        self._start_recovery()
        wait_until(lambda: confirm_silent_hosts(self.cluster, [host.name]) or self._is_recovered(), 90, 0.5)
        self.supervisor.excluded.clear()

    def return_given_up_host(self) -> None:
        """The host keeps its VMs, and returns when some clients have accepted a rollback without it."""
        host = self._choose_host()
        self.record.witness_lost_at = float("inf")
        self.supervisor.excluded.add(host.name)
        self.cluster.set_store_profile(put_latency="1s")
        time.sleep(2)
        self._stop_replicas()
        host.stop_process()
        self.cluster.set_store_profile()
        self._start_recovery()
        wait_until(lambda: confirm_silent_hosts(self.cluster, [host.name]) or self._is_recovered(), 90, 0.5)
        time.sleep(self.random.choice((2, 20)))
        if self.random.random() < 0.5:
            self._stop_replicas()
            self._start_recovery()
        self.supervisor.excluded.clear()

    def disturb_recovery(self) -> None:
        self.record.witness_lost_at = float("inf")
        self.lose_unarchived_tail()
        self.cluster.set_store_profile(put_latency="300ms")
        for _ in range(4):
            self._sleep(1.5)
            node = self.random.choice([*self.cluster.coordinators, *self.cluster.hosts.values()])
            node.process.kill()
            if node in self.cluster.coordinators:
                node.stop_process()
                node.start_process("--restore-cluster", self.cluster_id)
        self.cluster.set_store_profile()

    def continue_former_replicas(self) -> None:
        former, nodes = self.cluster.coordinators, []
        for node in former:
            node.process.send_signal(signal.SIGSTOP)
            self.replica_count += 1
            nodes.append(Node(self.cluster.directory, f"coordinator-{self.replica_count}"))
        for old, new, proxy in zip(former, nodes, self.proxies, strict=True):
            new.arguments, proxy.target_port = list(old.arguments), new.port
            new.set_flag("--coordinators", ",".join(node.url for node in nodes))
            new.set_flag("--listen", f"127.0.0.1:{new.port}")
            new.set_flag("--data-dir", new.data_directory)
            new.start_process("--restore-cluster", self.cluster_id)
        self.cluster.coordinators, self.record.former_replicas = nodes, former
        wait_until(self._is_recovered, self.random.choice((1, 3, 6, 30)))
        for node in former:
            node.process.send_signal(signal.SIGCONT)
        wait_until(lambda: not any(node.is_running() for node in former), 15)
        self.record.write_event("former_replicas", running_count=sum(node.is_running() for node in former))
        self.record.former_replicas = []
        for node in former:
            node.stop_process()

    def _recover_after_refusal(self, outdated_store: Node) -> None:
        for store in (outdated_store, self.cluster.store):
            self._stop_replicas()
            for node in self.cluster.coordinators:
                node.set_flag("--s3-endpoint", store.url)
            self._start_recovery()
            if store is outdated_store:
                if wait_until(self._is_recovered, 10):
                    self.record.report_violation("old_bucket_accepted", "cluster", get_problems(self.cluster))
                self.record.write_event("old_bucket", problems=get_problems(self.cluster))
        outdated_store.stop_process()
        shutil.rmtree(outdated_store.data_directory)

    def _copy_store(self) -> Node:
        self.store_count += 1
        return start_store_copy(self.cluster, f"store-{self.store_count}")

    def recover_from_old_bucket(self) -> None:
        store = self._copy_store()
        time.sleep(5)
        self._recover_after_refusal(store)

    def move_bucket(self) -> None:
        run_store_command(self.cluster, "seal")
        former, self.cluster.store = self.cluster.store, self._copy_store()
        self.cluster.store_arguments[1] = self.cluster.store.url
        for node in (*self.cluster.coordinators, *self.cluster.hosts.values()):
            self._sleep(1)
            node.set_flag("--s3-endpoint", self.cluster.store.url)
            if node in self.cluster.coordinators:
                restart_replica(node)
            else:
                node.process.kill()
        run_store_command(self.cluster, "open")
        self.wait_until_calm()
        self._sleep(5)
        self._recover_after_refusal(former)

    def drain_before_recovery(self) -> None:
        host = self._choose_host()
        self.cluster.set_draining(host.name, True)
        self.lose_replicas()
        wait_until(self._is_recovered, 150)
        if not wait_until(lambda: self.cluster.is_host_drained(host.name), 90):
            self.record.report_violation("drain_lost", host.name, self.cluster.get_host(host.name))
        self.cluster.set_draining(host.name, False)

    def roll_back_disks(self) -> None:
        self._stop_replicas()
        for node in self.cluster.coordinators:
            shutil.copytree(node.data_directory, f"{node.data_directory}.copy")
            node.start_process()
        self.wait_until_calm()
        self._sleep(4)
        self._stop_replicas()
        for node in self.cluster.coordinators:
            shutil.rmtree(node.data_directory)
            shutil.move(f"{node.data_directory}.copy", node.data_directory)
            node.start_process()
        time.sleep(5)

    def kill_leader(self) -> None:
        leader = self.cluster.get_leader()
        leader.stop_process()
        self._sleep(3)
        leader.start_process()

    def _restart_with_proofs(self) -> None:
        for node in self.cluster.coordinators:
            if "--runtime-dir" not in node.arguments:
                directory = get_runtime_directory(self.cluster) / node.name
                directory.mkdir(parents=True)
                node.arguments += ["--runtime-dir", directory]
                restart_replica(node)

    def restart_replica_beside_outage(self) -> None:
        self._restart_with_proofs()
        absent, restarted, _ = self.random.sample(self.cluster.coordinators, 3)
        absent.stop_process()
        self._sleep(3)
        restarted.stop_process(signal.SIGTERM)
        restarted.start_process()
        if not restarted.wait_until_ready(30):
            self.record.report_violation("clean_restart_lost_quorum", restarted.name, absent.name)
        self._sleep(3)
        absent.start_process()

    def revert_disk_after_clean_shutdown(self) -> None:
        """The reverted replica forgets commands that only it and a replica that then fails have acknowledged."""
        self._restart_with_proofs()
        lagging, reverted, failing = self.random.sample(self.cluster.coordinators, 3)
        reverted.stop_process(signal.SIGTERM)
        shutil.copytree(reverted.data_directory, f"{reverted.data_directory}.copy")
        reverted.start_process()
        self.wait_until_calm()
        lagging.process.send_signal(signal.SIGSTOP)
        time.sleep(5)
        reverted.stop_process(signal.SIGTERM)
        failing.stop_process()
        shutil.rmtree(reverted.data_directory)
        shutil.move(f"{reverted.data_directory}.copy", reverted.data_directory)
        reverted.start_process()
        lagging.process.send_signal(signal.SIGCONT)
        if reverted.wait_until_ready(5):
            self.record.report_violation("reverted_replica_ready", reverted.name, failing.name)
        failing.start_process()

    def pause_agent_past_lease(self) -> None:
        host = self._choose_host()
        self.record.crashed_at[host.name] = float("inf")
        host.process.send_signal(signal.SIGSTOP)
        time.sleep(self.random.uniform(15, 35))
        host.process.send_signal(signal.SIGCONT)

    def lose_zone(self) -> None:
        host = self._choose_host()
        self.record.crashed_at[host.name] = float("inf")
        self.supervisor.excluded.add(host.name)
        host.crash_host()
        path = f"zones/zone-of-{host.name}/confirm-lost"
        if not wait_until(lambda: self.cluster.call_api("POST", path, {}).status == 200, 60, 0.5):
            self.record.report_violation("zone_not_confirmed", host.name, self.cluster.call_api("POST", path, {}))
        self._sleep(8)
        self.supervisor.excluded.clear()

    def pause_replica(self) -> None:
        node = self.random.choice(self.cluster.coordinators)
        node.process.send_signal(signal.SIGSTOP)
        self._sleep(10)
        node.process.send_signal(signal.SIGCONT)

    def pause_agent(self) -> None:
        host = self._choose_host()
        host.process.send_signal(signal.SIGSTOP)
        self._sleep(6)
        host.process.send_signal(signal.SIGCONT)

    def erase_cache(self, host: Node | None = None) -> None:
        host = host or self._choose_host()
        self.supervisor.excluded.add(host.name)
        time.sleep(0.3)
        host.stop_process()
        shutil.rmtree(host.data_directory / "cache", ignore_errors=True)
        self.supervisor.excluded.clear()

    def restart_agent(self) -> None:
        self._choose_host().process.kill()

    def damage_cache(self) -> None:
        for path in (self._choose_host().data_directory / "cache").rglob("*"):
            try:
                with open(path, "r+b") as file:
                    file.seek(self.random.randrange(path.stat().st_size))
                    file.write(b"damaged")
            except (OSError, ValueError):
                continue
            self.record.counts["damaged_file"] += 1

    def crash_host(self) -> None:
        host = self._choose_host()
        self.record.crashed_at[host.name] = float("inf")
        self.supervisor.excluded.add(host.name)
        host.crash_host()
        self.supervisor.excluded.clear()

    def drain_host(self) -> None:
        host = self._choose_host()
        self.cluster.set_draining(host.name, True)
        wait_until(lambda: self.cluster.is_host_drained(host.name), 6)
        self.cluster.set_draining(host.name, False)

    def remove_packs(self) -> None:
        """A control outside the fault model: the run must fail."""
        for path in self.cluster.list_objects(".pack")[::10]:
            path.unlink(missing_ok=True)

    def slow_store(self) -> None:
        self.cluster.set_store_profile(put_latency="300ms", get_latency="200ms", error_probability=0.2)
        self._sleep(8)
        self.cluster.set_store_profile()


PROFILES = {
    "replay": "lose_replicas lose_unarchived_tail fail_store_in_recovery pause_host_in_recovery "
    "continue_former_replicas recover_from_old_bucket roll_back_disks move_bucket drain_before_recovery",
    "witnesses": "interrupt_recovery restart_agent_in_recovery lose_host_in_recovery lose_unarchived_tail "
    "return_given_up_host disturb_recovery",
    "collection": "kill_leader pause_replica erase_cache crash_host slow_store drain_host",
    "pins": "pause_agent restart_agent kill_leader slow_store drain_host",
    "caches": "pause_agent erase_cache damage_cache crash_host slow_store drain_host",
    "rollbacks": "pause_agent_past_lease lose_zone crash_host restart_agent kill_leader slow_store drain_host",
    "restarts": "restart_replica_beside_outage revert_disk_after_clean_shutdown kill_leader",
}


def inject_faults(faults: Faults, record: Record, names: list[str], seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while True:
        for name in faults.random.sample(names, len(names)):
            if faults.random.random() < 0.75:
                wait_until(lambda: "rollbacks_delayed" not in (get_problems(record.cluster) or {}), 30, 0.5)
            time.sleep(faults.random.uniform(3, 12))
            if time.monotonic() > deadline:
                return
            record.is_calm, start_time = False, time.monotonic()
            record.write_event(name)
            getattr(faults, name)()
            faults.wait_until_calm()
            record.is_calm, now = True, time.monotonic()
            record.witness_lost_at = min(record.witness_lost_at, now)
            record.crashed_at = {host: min(it, now) for host, it in record.crashed_at.items()}
            print(f"{time.strftime('%T')} {name} took {now - start_time:.0f} s; {record.counts['read']} reads so far")


def migrate_sessions(record: Record, stop_event: threading.Event) -> None:
    cluster = record.cluster
    while not stop_event.wait(0.1):
        node = random.choice(cluster.coordinators)
        if sessions := cluster.call_api("GET", "sessions?state=active", None, 2, node).json.get("sessions"):
            session = random.choice(sessions)
            response = cluster.call_api(
                "POST", f"sessions/{session['id']}/migrate", {"epoch": session["epoch"]}, 3, node
            )
            record.write_event(f"migrate_{response.status}", session=session["id"], reply=response.body[:200].decode())


def delete_all(client: FamilyClient) -> None:
    call_api = client.call_api
    for snapshot in call_api("GET", "snapshots?limit=1000").json["snapshots"]:
        call_api("DELETE", f"snapshots/{snapshot['name']}")
    sessions = call_api("GET", "sessions?limit=1000").json["sessions"]
    map_concurrently(lambda session: call_api("DELETE", f"sessions/{session['id']}"), sessions)


def check_collection(cluster: Cluster, clients: list[FamilyClient]) -> None:
    """Delete everything, and expect that no pack remains."""
    for client in clients:
        delete_all(client)
    wait_until(lambda: not [it for it in cluster.list_objects(".pack") if "templates" not in it.name], 60, 1)
    check_equal([it.name for it in cluster.list_objects(".pack") if "templates" not in it.name], [], "leaked packs")


def run_clients(cluster: Cluster, record: Record, options: argparse.Namespace) -> None:
    faults = Faults(cluster, record, options.seed)
    faults.wait_until_calm()
    record.damages_packs = options.damage_packs
    clients = [FamilyClient(record, f"f{index}", f"{options.seed}-{index}", index % 4 == 3) for index in range(8)]
    for client in clients[::2]:
        client.rolls_back_automatically = options.automatic_rollbacks
    operator, quota_clients = FamilyClient(record, "operator", "", False), []
    if options.tenants:
        quota_clients.append(QuotaClient(record, operator))
        # These tenants use the names of the first client, which stays in the default tenant.
        for index, client in enumerate(clients[4:]):
            client.cluster = add_tenant(operator, f"t{index}", {})
            client.name, client.builds_templates = clients[0].name, False
    stop_event = threading.Event()

    def run_steps(client: FamilyClient | QuotaClient) -> None:
        while not stop_event.wait(0.05):
            client.run_step()

    tasks = [start_task(run_steps, client) for client in clients + quota_clients]
    record.has_migrations = options.migrations > 0 or os.environ.get("SANDPLANE_EVICT_ON_DRAIN") == "false"
    tasks += [start_task(migrate_sessions, record, stop_event) for _ in range(options.migrations)]
    inject_faults(faults, record, PROFILES.get(options.faults, options.faults).split(), options.seconds)
    stop_event.set()
    errors = [task.result() for task in tasks] + map_concurrently(FamilyClient.audit_sessions, clients)
    time.sleep(12)  # Two sweeps.
    for host in cluster.hosts.values():
        # Only a drained host is safe to erase.
        cluster.set_draining(host.name, True)
        check_that(wait_until(lambda host=host: cluster.is_host_drained(host.name), 90), f"{host.name} is drained")
        faults.erase_cache(host)
        cluster.set_draining(host.name, False)
    faults.wait_until_calm()
    errors += map_concurrently(FamilyClient.audit_sessions, clients)
    errors += map_concurrently(FamilyClient.audit_catalog, clients)
    check_equal(list(filter(None, errors)), [], "errors of the clients")
    result = cluster.verify_fleet()
    check_that(result.returncode == 0, "fleet verify", result.stdout + result.stderr)
    record.counts["store_deletes"] = cluster.call_store_admin("GET", "counters").json["delete_requests"]
    for client in quota_clients:
        operator.cluster = client.view
    check_collection(cluster, [*clients, operator])
    check_equal([it.name for it in cluster.directory.glob("*.log") if "panicked" in it.read_text()], [], "panics")


def check_families(options: argparse.Namespace) -> str:
    options.output_directory.mkdir()
    cluster = Cluster(
        3,
        f"{COORDINATOR_FLAGS} --deleted-retention 10s {options.coordinator_flags}",
        f"{HOST_FLAGS} {options.host_flags}",
    )
    record = Record(cluster, options.output_directory / "record.jsonl")
    try:
        run_clients(cluster, record, options)
    finally:
        shutil.rmtree(get_runtime_directory(cluster), ignore_errors=True)
        for path in cluster.directory.glob("*.log"):
            shutil.copy(path, options.output_directory)
    return str(dict(record.counts))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seconds", type=float)
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--faults", default="replay", help=f"one of {list(PROFILES)}, or names of faults")
parser.add_argument("--damage-packs", action="store_true", help="damage the packs that a VM holds, and evict it")
parser.add_argument("--automatic-rollbacks", action="store_true", help="half of the clients use that policy")
parser.add_argument("--tenants", action="store_true", help="half of the clients are tenants with the same names")
parser.add_argument("--migrations", type=int, default=0, help="number of concurrent migrations of random sessions")
parser.add_argument("--coordinator-flags", default="")
parser.add_argument("--host-flags", default="")
parser.add_argument("--output-directory", type=Path, required=True)
arguments = parser.parse_args()
run_case(lambda: check_families(arguments), arguments.seconds + 900)
