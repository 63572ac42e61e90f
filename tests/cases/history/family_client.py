"""A client that owns a family of sessions, forks, named snapshots and template builds, and records each answer."""

import contextlib
import functools
import hashlib
import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any
from urllib.parse import unquote, urlsplit

from check_families import DEVICES, SLOT_COUNT, get_stored_name
from record import Record, summarize_reply

from harness import Cluster, send_request, wait_until
from harness.cluster import Node
from harness.data_support import invert_bytes
from harness.network import Response

SLOT_BYTES = 16384
DEVICE_BYTES = SLOT_BYTES * SLOT_COUNT
SIZES = {"memory_bytes": DEVICE_BYTES, "disk_bytes": DEVICE_BYTES}
MAX_SESSIONS, MAX_SNAPSHOTS, RETRY_SECONDS = 6, 3, 240

_seeds_by_prefix = {bytes(16): 0}


@functools.lru_cache(4096)
def create_slot(seed: int) -> bytes:
    return random.Random(seed).randbytes(SLOT_BYTES) if seed else bytes(SLOT_BYTES)


def create_seeds(generator: random.Random, count: int) -> tuple[list[int], bytes]:
    seeds = [generator.getrandbits(48) + 1 for _ in range(count)]
    _seeds_by_prefix.update({create_slot(seed)[:16]: seed for seed in seeds})
    return seeds, b"".join(map(create_slot, seeds))


def decode_device(data: bytes) -> list[int]:
    """Return the seed of each slot of data, or -1 for bytes that no client wrote."""
    slots = (data[offset : offset + SLOT_BYTES] for offset in range(0, DEVICE_BYTES, SLOT_BYTES))
    pairs = ((_seeds_by_prefix.get(slot[:16], 0), slot) for slot in slots)
    return [seed if create_slot(seed) == slot else -1 for seed, slot in pairs]


@dataclass
class Caller:
    """Sends the requests of one key to the API, and records them."""

    record: Record
    tenant: str
    key: str

    def choose_endpoint(self) -> Node:
        return random.choice(self.record.routers or self.record.cells[0].coordinators)

    def send_once(self, method: str, path: str, body: Any, timeout: float, node: Node | None = None) -> Response:
        node, start_time = node or self.choose_endpoint(), time.time()
        is_former = node in self.record.former_replicas
        response = send_request(node.port, method, f"/v1/{path}", self.key, body, timeout)
        request = {"tenant": self.tenant, "key": hash_key(self.key), "method": method, "path": path, "body": body}
        reply = {"status": response.status, "reply": summarize_reply(response.json), "is_former": is_former}
        self.record.write_event("call", start=start_time, node=node.name, **request, **reply)
        return response

    def call_api(self, method: str, path: str, body: Any = None) -> Response:
        """Repeat a request until its outcome is known. A former replica gets a share of the changes."""
        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            is_change = method != "GET" and not path.endswith(("resume", "evict"))
            former = self.record.former_replicas if is_change and random.random() < 0.5 else []
            response = self.send_once(method, path, body, 3 if former else 25, random.choice(former or [None]))
            if 200 <= response.status < (300 if former else 500) and response.status not in (421, 429):
                return response
            if time.monotonic() > deadline:
                self.record.report_violation("not_settled", f"{method} {path}", response)
                raise SessionLostError
            time.sleep(0.3)


def hash_key(key: str) -> str:
    return hashlib.sha256(key.encode()).hexdigest()


@dataclass
class Session:
    id: str
    bound: dict[str, Any] | None = None  # The latest reply with a binding.
    is_lender: bool = False


class SessionLostError(Exception):
    """The client cannot continue with a session."""


class FamilyClient:
    """Sends one request at a time, so the record determines the expected contents of each session."""

    def __init__(self, caller: Caller, name: str, seed: str, consents_during_faults: bool) -> None:
        self.caller, self.record, self.name, self.random = caller, caller.record, name, random.Random(seed)
        self.call_api, self.consents_during_faults = caller.call_api, consents_during_faults
        self.sessions: dict[str, Session] = {}
        self.snapshots: dict[str, str] = {}  # The prefix of its cell, by name.
        self.deleted_paths: list[str] = []
        self.name_count, self.id_prefix = 0, ""
        self.has_template, self.rolls_back_automatically, self.damages_packs = False, False, False

    def create_name(self, prefix: str = "") -> str:
        self.name_count += 1
        return f"{prefix}{self.name}-{self.name_count}"

    def get_cell_prefix(self, session: Session) -> str:
        """Return the start of the ids that belong to the cell of session."""
        if not self.record.routers:
            return "cell1-" * (len(self.record.cells) > 1)
        return f"cell{self.call_api('GET', f'cell/sessions/{session.id}').json['cell']}-"

    def write_event(self, kind: str, session: Session, **fields: Any) -> None:
        self.record.write_event(kind, session=get_stored_name(self.caller.tenant, session.id), **fields)

    def call_guest(
        self, state: dict[str, Any], method: str, path: str, body: Any = None, timeout: int = 30
    ) -> Response:
        """Send a request to the binding of state. It bypasses the host's proxy."""
        binding, port = state["binding"], self.record.get_bound_host(state).port
        return send_request(port, method, f"{urlsplit(binding['url']).path}/{path}", binding["token"], body, timeout)

    def resume_session(self, session: Session) -> dict[str, Any]:
        path, deadline = f"sessions/{session.id}", time.monotonic() + RETRY_SECONDS
        refusal_count = 0
        if self.random.random() < 0.5:
            body = {"host": self.random.choice(list(self.record.cells[0].hosts))}
            self.caller.send_once("POST", f"{path}/resume", body, 5)
        while time.monotonic() < deadline:
            response = self.call_api("POST", f"{path}/resume", {})
            if response.status == 200:
                return response.json
            state = self.call_api("GET", path).json
            refusal_count = refusal_count + 1 if self.record.is_calm else 0
            if response.status == 404 or (response.status == 410 and refusal_count > 3):
                self.write_event("abandoned", session, status=response.status)
                raise SessionLostError
            if response.json.get("code") == "rollback_required" and (self.consents_during_faults or refusal_count > 3):
                self.call_api("POST", f"{path}/resume", {"allow_rollback": True, "epoch": state["epoch"]})
            time.sleep(0.5)
        self.record.report_violation("not_settled", session.id, response)
        raise SessionLostError

    def use_old_binding(self, session: Session, old_state: dict[str, Any]) -> None:
        start_time, status = time.time(), self.call_guest(old_state, "GET", "status", None, 1).status
        self.write_event("old_binding", session, start=start_time, epoch=old_state["epoch"], status=status)
        command = self.random.choice(("evict", "checkpoint"))
        self.caller.send_once("POST", f"sessions/{session.id}/{command}", {"epoch": old_state["epoch"]}, 3)

    def read_session(self, session: Session) -> dict[str, Any]:
        """Resume session, record all of its bytes, and return its state."""
        deadline, old_state = time.monotonic() + RETRY_SECONDS, session.bound
        while True:
            start_time, state = time.time(), self.resume_session(session)
            peer = self.record.get_bound_host(old_state or state)
            hosts_by_role = {} if peer is self.record.get_bound_host(state) else {"peer": peer}
            with self.record.announce_transfer(**hosts_by_role):
                reads = [self.call_guest(state, "GET", f"{it}?offset=0&length={DEVICE_BYTES}") for it in DEVICES]
            if all(read.status == 200 for read in reads):
                break
            self.write_event("failed_read", session, start=start_time, statuses=[read.status for read in reads])
            if time.monotonic() > deadline:
                self.record.report_violation("unreadable", session.id, reads)
                raise SessionLostError
            time.sleep(0.3)
        self.write_event(
            "read",
            session,
            start=start_time,
            contents=[seed for read in reads for seed in decode_device(read.body)],
            sequence=int(reads[-1].headers["Write-Sequence"]),
            rollback_counts=[read.headers.get("Sandplane-Rollback-Count") for read in reads],
            source=reads[-1].headers.get("Sandplane-Restore-Source"),
        )
        session.bound = state
        if old_state and old_state["epoch"] < state["epoch"]:
            if old_state["rollback_count"] < state["rollback_count"] or self.random.random() < 0.2:
                self.use_old_binding(session, old_state)
        return state

    def write_session(self, session: Session) -> None:
        state = self.read_session(session)
        for _ in range(self.random.randint(1, 4)):
            device_index, count = self.random.randrange(2), self.random.choice((1, 1, 2, 8, 24))
            index, start_time = self.random.randint(0, SLOT_COUNT - count), time.time()
            seeds, data = create_seeds(self.random, count)
            path = f"{DEVICES[device_index]}?offset={index * SLOT_BYTES}"
            if is_proxied := self.random.random() < 0.3:
                port, path = self.caller.choose_endpoint().port, f"/v1/sessions/{session.id}/guest/{path}"
                response = send_request(port, "PUT", path, self.caller.key, data, 30)
            else:
                response = self.call_guest(state, "PUT", path, data)
            rollback_count = response.headers.get("Sandplane-Rollback-Count")
            self.write_event(
                "write",
                session,
                start=start_time,
                index=device_index * SLOT_COUNT + index,
                seeds=seeds,
                is_proxied=is_proxied,
                status=response.status,
                reply=response.json,
                rollback_count=rollback_count,
            )
            if response.status != 200 or rollback_count != str(state["rollback_count"]):
                self.read_session(session)
                return

    def save_session(self, session: Session, command: str) -> None:
        path = f"sessions/{session.id}"
        state = self.call_api("GET", path).json
        if state.get("state") != "active" or state["rollback_required"]:
            return
        response = self.call_api("POST", f"{path}/{command}", {"epoch": state["epoch"]})
        if response.status == 202 and self.random.random() < 0.7:
            wait_until(lambda: self.call_api("GET", path).json.get("state") != "evicting", 10, 0.2)

    def damage_held_packs(self, session: Session) -> None:
        """Damage the stored packs of a session whose VM has loaded all of its pages, and evict it."""
        self.write_session(session)
        self.save_session(session, "checkpoint")
        state = self.read_session(session)
        key_part = f"/sessions/{get_stored_name(self.caller.tenant, session.id)}/"
        for path in self.record.cells[0].list_objects(".pack"):
            if key_part in unquote(path.name):
                with contextlib.suppress(FileNotFoundError):
                    path.unlink() if self.random.random() < 0.5 else invert_bytes(path, path.stat().st_size // 2)
                    self.record.write_event("pack_damaged", key=path.name, host=state["host"])
        self.call_api("POST", f"sessions/{session.id}/evict", {"epoch": state["epoch"]})
        wait_until(lambda: self.call_api("GET", f"sessions/{session.id}").json["state"] != "evicting", RETRY_SECONDS)

    def fork_session(self, session: Session) -> None:
        session.is_lender = True
        prefix = self.get_cell_prefix(session)
        ids = [self.create_name(prefix) for _ in range(self.random.randint(1, 2))]
        body = {"ids": ids, "idle": self.random.random() < 0.6}
        if self.call_api("POST", f"sessions/{session.id}/fork", body).status in (200, 201):
            self.sessions.update({it: Session(it) for it in ids})

    def create_snapshot(self, session: Session) -> None:
        name, session.is_lender = self.create_name(), True
        body = {"name": name, "request_id": self.random.getrandbits(63)}
        if self.call_api("POST", f"sessions/{session.id}/snapshots", body).status in (200, 201):
            self.snapshots[name] = self.get_cell_prefix(session)

    def create_session(self, **fields: Any) -> Session:
        session = Session(self.create_name(self.snapshots.get(fields.get("snapshot", ""), self.id_prefix)))
        fields["rollback_policy"] = "automatic" if self.rolls_back_automatically else "manual"
        fields["priority"] = self.random.choice(("interactive", "batch"))
        fields["metadata"] = {"tenant": self.caller.tenant}
        response = self.call_api("POST", "sessions", {"id": session.id, **fields})
        if response.status not in (200, 201):
            raise SessionLostError
        self.sessions[session.id] = session
        return session

    def delete_session(self, session: Session) -> None:
        self.call_api("DELETE", f"sessions/{session.id}")
        del self.sessions[session.id]
        self.deleted_paths.append(f"sessions/{session.id}")

    def delete_snapshot(self, name: str) -> None:
        self.call_api("DELETE", f"snapshots/{name}")
        del self.snapshots[name]
        self.deleted_paths.append(f"snapshots/{name}")

    def replace_template(self) -> None:
        """Rebuild or delete the family's template. After a failure its build is unknown, so it is not used."""
        with self.record.lock_catalog():
            self._replace_template(self.record.cells[0])

    def _replace_template(self, cluster: Cluster) -> None:
        self.has_template = False
        if self.random.random() < 0.3:
            cluster.run_cli("template", "delete", self.name, coordinators=self.record.routers)
            return
        seeds, data = create_seeds(self.random, SLOT_COUNT)
        path = cluster.directory / f"{self.name}.img"
        path.write_bytes(data)
        flags = ("--disk-image", path, "--memory", DEVICE_BYTES, "--disk", DEVICE_BYTES)
        arguments = ("template", "build", self.name, *flags, *cluster.store_arguments)
        result = cluster.run_cli(*arguments, coordinators=self.record.routers, timeout=600)
        self.has_template = result.returncode == 0
        self.record.write_event("template", name=self.name, seeds=seeds, error=result.stderr[-300:] * result.returncode)

    def probe_other_tenants(self) -> None:
        """List the tenant's sessions, and ask for one that only the default tenant has."""
        self.caller.send_once("GET", "sessions?limit=1000", None, 3)
        self.caller.send_once("GET", self.random.choice(("sessions/steady0-1", "sessions/steady0-1/history")), None, 3)

    def list_steps(self, session: Session | None) -> list[tuple[float, Callable[[], object]]]:
        snapshot = self.random.choice(list(self.snapshots)) if self.snapshots else None
        has_room = len(self.sessions) < MAX_SESSIONS
        steps: list[tuple[float, Callable[[], object]]] = [
            (0.3, self.replace_template if self.caller.tenant == "default" else self.probe_other_tenants),
            (0.2 * has_room, lambda: self.create_session(**SIZES)),
            (0.7 * (has_room and self.has_template), lambda: self.create_session(template=self.name)),
        ]
        if snapshot:
            steps.append((0.7, lambda: self.delete_snapshot(snapshot)))
            steps.append((has_room, lambda: self.create_session(snapshot=snapshot)))
        if session:
            steps += [
                (7, lambda: self.write_session(session)),
                (5, lambda: self.save_session(session, "evict")),
                (1, lambda: self.save_session(session, "checkpoint")),
                (3 * (self.damages_packs and not session.is_lender), lambda: self.damage_held_packs(session)),
                (2 * has_room, lambda: self.fork_session(session)),
                (len(self.snapshots) < MAX_SNAPSHOTS, lambda: self.create_snapshot(session)),
                (1.5 * (len(self.sessions) > 3), lambda: self.delete_session(session)),
            ]
        return steps

    def run_step(self) -> None:
        session = self.random.choice(list(self.sessions.values())) if self.sessions else None
        weights, steps = zip(*self.list_steps(session), strict=True)
        try:
            self.random.choices(steps, weights)[0]()
        except SessionLostError:
            self.sessions.pop(session.id if session else "", None)

    def audit_sessions(self) -> None:
        """Read every session and leave it idle."""
        for session in list(self.sessions.values()):
            try:
                self.read_session(session)
                self.save_session(session, "evict")
            except SessionLostError:
                del self.sessions[session.id]

    def audit_catalog(self) -> None:
        for name in self.snapshots:
            self.read_session(self.create_session(snapshot=name))
        if self.has_template:
            self.read_session(self.create_session(template=self.name))
        for path in self.deleted_paths:
            self.call_api("GET", path)


class SteadyClient(FamilyClient):
    """Only writes to one session, so that nothing but `max_unsaved_age` saves it."""

    def list_steps(self, session: Session | None) -> list[tuple[float, Callable[[], object]]]:
        time.sleep(0.15)
        return [(1, lambda: self.write_session(session or self.create_session(**SIZES)))]
