"""The faults of one cell, for run_families.py and run_guests.py."""

import contextlib
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

from record import Record

import harness.cluster
from harness import Cluster, Proxy, map_concurrently, wait_until
from harness.cluster import Node
from harness.move_support import restart_replica, run_store_command, start_store_copy
from harness.recovery_support import HostSupervisor, confirm_silent_hosts, get_problems
from harness.runner import BINARY

COORDINATOR_FLAGS = "--suspect-timeout 5s --lease-duration 15s --host-lost-timeout 40s --sweep-interval 5s"
HOST_FAULTS = (
    "crash_host erase_host restart_agent pause_agent pause_agent_past_lease cut_off_host cut_off_host_past_lease"
)
LEADER_FAULTS = "kill_leader pause_leader cut_off_leader erase_leader"
STORE_FAULTS = "kill_store pause_store cut_off_store slow_store"


def combine_faults(names: str, separator: str, suffixes: str) -> str:
    return " ".join(f"{name}{separator}{suffix}" for name in names.split() for suffix in suffixes.split())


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
    "sources": combine_faults(f"{HOST_FAULTS} block_transfers", ":", "source"),
    "destinations": combine_faults(HOST_FAULTS, ":", "destination"),
    "peers": combine_faults(f"{HOST_FAULTS} block_transfers", ":", "peer"),
    "control_plane": f"{LEADER_FAULTS} {STORE_FAULTS} roll_fleet lose_replicas lose_unarchived_tail "
    "lose_host_in_recovery",
    "cells": "kill_cell pause_cell cut_off_cell erase_cell kill_router",
    "overlaps": combine_faults(
        "crash_host:source crash_host:destination restart_agent:source restart_agent:destination",
        "+",
        "kill_leader pause_leader kill_store slow_store",
    ),
}


@contextlib.contextmanager
def pause_nodes(nodes: list[Node]) -> Iterator[None]:
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP)
    yield
    for node in nodes:
        node.process.send_signal(signal.SIGCONT)


class GatedProxy(Proxy):
    """Holds its data without polling. Thousands of polling connections would delay every other link of the process."""

    def __init__(self, target_port: int) -> None:
        self.open_event = threading.Event()
        self.open_event.set()
        super().__init__(target_port)

    def _filter_requests(self, chunks: Iterator[bytes]) -> Iterator[bytes]:
        return (chunk for chunk in chunks if self.open_event.wait())

    _filter_replies = _filter_requests


harness.cluster.Proxy = GatedProxy


@contextlib.contextmanager
def block_links(proxies: list[GatedProxy]) -> Iterator[None]:
    for proxy in proxies:
        proxy.open_event.clear()
    yield
    for proxy in proxies:
        proxy.open_event.set()


def get_runtime_directory(cluster: Cluster) -> Path:
    return Path("/dev/shm") / cluster.directory.name


class Faults:
    """Each public method injects one fault into a cluster with proxy_nodes and proxy_store, and undoes it."""

    def __init__(self, cluster: Cluster, record: Record, seed: str) -> None:
        self.cluster, self.record, self.random = cluster, record, random.Random(seed)
        self.cluster_id = cluster.call_api("GET", "cluster").json["id"]
        for host in cluster.hosts.values():
            host.stop_process()
            host.arguments += ["--zone", f"zone-of-{host.name}"]
        # The supervisor ends with the store, so it must not see a store that a fault has killed.
        store = SimpleNamespace(is_running=lambda: record.is_store_killed or cluster.store.is_running())
        self.supervisor = HostSupervisor(SimpleNamespace(hosts=cluster.hosts, store=store), 3600)
        self.replica_count, self.store_count = 3, 1
        # Of the current fault: the sessions whose VM it may lose, and whether any session may need a consent.
        self.exposed_sessions: set[str] = set()
        self.loses_witness = False
        self.restarted_host_sessions: list[str] = []  # Those on the host whose agent restarts in a recovery.
        self.targets: list[str] = []

    def inject_fault(self, name: str) -> None:
        """Inject the concurrent faults `METHOD[:ROLE][+...]`, wait until the cluster is ready, and record them."""
        self.exposed_sessions, self.loses_witness, self.targets = set(), False, []
        self.restarted_host_sessions = []
        self.record.is_calm, start_time = False, time.time()

        def call_method(part: str) -> None:
            method, _, role = part.partition(":")
            getattr(self, method)(*[self._choose_host(role)] if role else [])

        try:
            for error in filter(None, map_concurrently(call_method, name.split("+"))):
                raise error
            self.wait_until_calm()
        finally:
            fields = {"exposed": sorted(self.exposed_sessions), "loses_witness": self.loses_witness}
            fields["restarted_host_sessions"] = self.restarted_host_sessions
            cell = self.record.cells.index(self.cluster)
            self.record.write_event("fault", name=name, start=start_time, cell=cell, targets=self.targets, **fields)
        self.record.is_calm = True
        print(f"{time.strftime('%T')} {name} {self.targets} took {time.time() - start_time:.0f} s")

    def _list_bound_sessions(self, hosts: list[Node]) -> bool:
        """Add the sessions whose VM is on hosts to exposed_sessions, and return whether a replica answered."""
        node, names = self.random.choice(self.cluster.coordinators), [host.name for host in hosts]
        response = self.cluster.call_api("GET", "sessions?limit=1000", None, 2, node)
        for session in response.json.get("sessions", []):
            if session["host"] in names and session["state"] in ("active", "evicting", "unreachable"):
                self.exposed_sessions.add(session["id"])
        return response.status == 200

    def _expose_hosts(self, hosts: list[Node], seconds: float = 0.5) -> None:
        """Wait for seconds, in which the silent hosts can lose only the sessions that are bound to them.

        So a peer, the destination of an unfinished migration and the source of a finished one excuse no loss.
        """
        deadline = time.monotonic() + seconds
        is_listed = wait_until(lambda: self._list_bound_sessions(hosts) and time.monotonic() > deadline, 90, 0.2)
        assert is_listed, "no listing of the sessions after 90 s"

    @contextlib.contextmanager
    def _keep_down(self, hosts: list[Node]) -> Iterator[None]:
        self.supervisor.excluded |= {host.name for host in hosts}
        yield
        self.supervisor.excluded -= {host.name for host in hosts}

    def _sleep(self, max_seconds: float) -> None:
        time.sleep(self.random.uniform(0, max_seconds))

    def _choose_host(self, role: str = "") -> Node:
        """Return a host that has `role` in an open transfer, or else a random one."""
        hosts = list(self.cluster.hosts.values())

        def find_host() -> Node | None:
            return next((it[role] for it in list(self.record.open_transfers) if it.get(role) in hosts), None)

        target = wait_until(find_host, 5, 0.01) if role else None
        host = target or self.random.choice(hosts)
        self.targets.append(f"{role if target else 'random'}={host.name}")
        return host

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
        self.loses_witness = True  # An agent exits at the end of each recovery.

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
        self.loses_witness = True
        self.cluster.set_store_profile(put_latency="1s")
        time.sleep(2)
        sessions = self.cluster.call_api("GET", "sessions?limit=1000", None, 2).json.get("sessions", [])
        self._stop_replicas()
        self._sleep(1)
        host = self._choose_host()
        host.process.kill()
        self.restarted_host_sessions = [it["id"] for it in sessions if it["host"] == host.name]
        self.cluster.set_store_profile()
        self._start_recovery()

    def lose_host_in_recovery(self) -> None:
        host = self._choose_host()
        self.loses_witness = True
        self.supervisor.excluded.add(host.name)
        host.process.send_signal(signal.SIGSTOP)
        self._expose_hosts([host])
        self._stop_replicas()
        host.crash_host()
        host.erase_data()
        self._start_recovery()
        wait_until(lambda: confirm_silent_hosts(self.cluster, [host.name]) or self._is_recovered(), 90, 0.5)
        self.supervisor.excluded.clear()

    def return_given_up_host(self) -> None:
        """The host keeps its VMs, and returns when some clients have accepted a rollback without it."""
        host = self._choose_host()
        self.loses_witness = True
        self.supervisor.excluded.add(host.name)
        self.cluster.set_store_profile(put_latency="1s")
        time.sleep(2)
        host.stop_process()
        self._expose_hosts([host])
        self._stop_replicas()
        self.cluster.set_store_profile()
        self._start_recovery()
        wait_until(lambda: confirm_silent_hosts(self.cluster, [host.name]) or self._is_recovered(), 90, 0.5)
        time.sleep(self.random.choice((2, 20)))
        if self.random.random() < 0.5:
            self._stop_replicas()
            self._start_recovery()
        self.supervisor.excluded.clear()

    def disturb_recovery(self) -> None:
        self.loses_witness = True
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
        for old, new in zip(former, nodes, strict=True):
            new.arguments = list(old.arguments)
            new.proxies = [proxy for proxy in old.proxies if proxy.source.name in self.cluster.hosts]
            for proxy in new.proxies:
                proxy.target_port = new.port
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
            if node in self.cluster.coordinators:
                node.set_flag("--s3-endpoint", self.cluster.store.url)
                restart_replica(node)
            else:
                node.store_proxy = GatedProxy(self.cluster.store.port)
                node.set_flag("--s3-endpoint", node.store_proxy.url)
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

    def pause_agent_past_lease(self, host: Node | None = None) -> None:
        host = host or self._choose_host()
        with pause_nodes([host]):
            self._expose_hosts([host], self.random.uniform(15, 35))

    def cut_off_host(self, host: Node | None = None) -> None:
        host = host or self._choose_host()
        with block_links([*host.proxies, host.store_proxy]):
            self._sleep(7)

    def cut_off_host_past_lease(self, host: Node | None = None) -> None:
        """The clients still reach the host."""
        host = host or self._choose_host()
        with block_links([*host.proxies, host.store_proxy]):
            self._expose_hosts([host], self.random.uniform(15, 30))

    def block_transfers(self, host: Node | None = None) -> None:
        """The host keeps its lease, but no other node reaches its port."""
        with block_links([proxy for proxy in (host or self._choose_host()).proxies if proxy.source is None]):
            self._sleep(12)

    def lose_zone(self) -> None:
        host = self._choose_host()
        self.supervisor.excluded.add(host.name)
        self._kill_host(host)
        path = f"zones/zone-of-{host.name}/confirm-lost"
        if not wait_until(lambda: self.cluster.call_api("POST", path, {}).status == 200, 60, 0.5):
            self.record.report_violation("zone_not_confirmed", host.name, self.cluster.call_api("POST", path, {}))
        self._sleep(8)
        self.supervisor.excluded.clear()

    def pause_replica(self) -> None:
        with pause_nodes([self.random.choice(self.cluster.coordinators)]):
            self._sleep(10)

    def pause_leader(self) -> None:
        with pause_nodes([self.cluster.get_leader()]):
            self._sleep(10)

    def cut_off_leader(self) -> None:
        with block_links(self.cluster.get_leader().proxies):
            self._sleep(10)

    def erase_leader(self) -> None:
        leader = self.cluster.get_leader()
        leader.stop_process()
        leader.erase_data()
        leader.start_process()

    def kill_store(self) -> None:
        self.record.is_store_killed = True
        self.cluster.store.stop_process()
        self._sleep(8)
        self.cluster.store.start_process()
        wait_until(lambda: self.cluster.call_store_admin("GET", "counters").status == 200, 30)
        self.record.is_store_killed = False

    def pause_store(self) -> None:
        with pause_nodes([self.cluster.store]):
            self._sleep(8)

    def cut_off_store(self) -> None:
        with block_links([host.store_proxy for host in self.cluster.hosts.values()]):
            self._sleep(8)

    def kill_router(self) -> None:
        for router in self.record.routers[:1]:
            router.stop_process()
            self._sleep(3)
            router.start_process()

    def _crash_cell(self) -> list[Node]:
        hosts = list(self.cluster.hosts.values())
        for host in hosts:
            host.process.send_signal(signal.SIGSTOP)
        self._expose_hosts(hosts)
        self._stop_replicas()
        for host in hosts:
            host.crash_host()
        return hosts

    def kill_cell(self) -> None:
        with self._keep_down(list(self.cluster.hosts.values())):
            self._crash_cell()
            self._sleep(8)
            for node in self.cluster.coordinators:
                node.start_process()

    def erase_cell(self) -> None:
        """Only the bucket remains."""
        self.loses_witness = True
        with self._keep_down(list(self.cluster.hosts.values())):
            for host in self._crash_cell():
                host.erase_data()
            self._start_recovery()
            wait_until(lambda: confirm_silent_hosts(self.cluster, self.cluster.hosts) or self._is_recovered(), 90, 0.5)

    def pause_cell(self) -> None:
        with pause_nodes([*self.cluster.coordinators, *self.cluster.hosts.values()]):
            self._sleep(8)

    def cut_off_cell(self) -> None:
        """No node reaches another, for up to twice the lease. Without a quorum nothing may expire."""
        with block_links([proxy for node in self.cluster.coordinators for proxy in node.proxies]):
            self._sleep(30)

    def pause_agent(self, host: Node | None = None) -> None:
        with pause_nodes([host or self._choose_host()]):
            self._sleep(6)

    def erase_cache(self, host: Node | None = None) -> None:
        host = host or self._choose_host()
        self.supervisor.excluded.add(host.name)
        time.sleep(0.3)
        host.stop_process()
        shutil.rmtree(host.data_directory / "cache", ignore_errors=True)
        self.supervisor.excluded.clear()

    def restart_agent(self, host: Node | None = None) -> None:
        (host or self._choose_host()).process.kill()

    def damage_cache(self) -> None:
        for path in (self._choose_host().data_directory / "cache").rglob("*"):
            try:
                with open(path, "r+b") as file:
                    file.seek(self.random.randrange(path.stat().st_size))
                    file.write(b"damaged")
            except (OSError, ValueError):
                continue
            self.record.counts["damaged_file"] += 1

    def _kill_host(self, host: Node) -> None:
        """Stop the agent first: on a busy machine the search for its VMs outlasts a transfer, or even the lease."""
        host.process.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        self._expose_hosts([host], 0)
        host.crash_host()
        self._expose_hosts([host], 0)

    def crash_host(self, host: Node | None = None, erases_data: bool = False) -> None:
        host = host or self._choose_host()
        with self._keep_down([host]):
            self._kill_host(host)
            if erases_data:
                host.erase_data()

    def erase_host(self, host: Node | None = None) -> None:
        self.crash_host(host, erases_data=True)

    def drain_host(self) -> None:
        host = self._choose_host()
        self.cluster.set_draining(host.name, True)
        wait_until(lambda: self.cluster.is_host_drained(host.name), 6)
        self.cluster.set_draining(host.name, False)

    def roll_fleet(self) -> None:
        """The roll's command terminates the agent, and the supervisor restarts it."""
        directory = self.cluster.directory
        for host in self.cluster.hosts.values():
            (directory / f"{host.name}.pid").write_text(str(host.process.pid))
        flags = ["--state-file", directory / f"roll-{time.time()}.json", "--step-timeout", "5m"]
        flags += ["--coordinators", ",".join(node.url for node in self.cluster.coordinators)]
        flags += ["--api-token-file", self.cluster.get_token_path("operator")]
        command = ["sh", "-c", 'kill "$(cat "$ROLL_HOST.pid")"']
        argv = [BINARY, "fleet", "roll", *flags, "--", *command]
        result = subprocess.run(argv, cwd=directory, capture_output=True, text=True, timeout=900)
        if result.returncode:
            self.record.report_violation("roll_failed", "fleet roll", result.stderr)

    def remove_packs(self) -> None:
        """A control outside the fault model: the run must fail."""
        for path in self.cluster.list_objects(".pack")[::10]:
            path.unlink(missing_ok=True)

    def slow_store(self) -> None:
        self.cluster.set_store_profile(put_latency="300ms", get_latency="200ms", error_probability=0.2)
        self._sleep(8)
        self.cluster.set_store_profile()


def inject_faults(cell_faults: list[Faults], profiles: str, seconds: float, max_gap: float) -> None:
    """Inject the faults of profiles, which names profiles or faults, in random order and in random cells."""
    names = [name for profile in profiles.split() for name in PROFILES.get(profile, profile).split()]
    deadline, generator = time.monotonic() + seconds, cell_faults[0].random
    while True:
        for name in generator.sample(names, len(names)):
            faults = generator.choice(cell_faults)
            if generator.random() < 0.75:
                wait_until(lambda: "rollbacks_delayed" not in (get_problems(faults.cluster) or {}), 30, 0.5)
            time.sleep(generator.uniform(3, max_gap))
            if time.monotonic() > deadline:
                return
            faults.inject_fault(name)


def migrate_sessions(record: Record, substring: str, stop_event: threading.Event) -> None:
    """Migrate random sessions whose stored name contains substring, one at a time."""
    while not stop_event.wait(0.1):
        cluster = random.choice(record.joined_cells)
        node = random.choice(cluster.coordinators)
        listed = cluster.call_api("GET", "sessions?state=active", None, 2, node).json.get("sessions", [])
        if not (sessions := [it for it in listed if substring in it["id"] and "large~" not in it["id"]]):
            continue
        session, start_time = random.choice(sessions), time.time()
        source = cluster.hosts[session["host"]]
        destination = random.choice([host for host in cluster.hosts.values() if host is not source])
        body = {"epoch": session["epoch"], "host": destination.name}
        with record.announce_transfer(source=source, destination=destination):
            response = cluster.call_api("POST", f"sessions/{session['id']}/migrate", body, 30, node)
        fields = {"source": source.name, "destination": destination.name, "message": response.json.get("message")}
        record.write_event("migration", session=session["id"], start=start_time, status=response.status, **fields)
