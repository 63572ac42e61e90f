"""A client that owns a family of sessions, forks, named snapshots and template builds, and checks each answer."""

import collections
import contextlib
import json
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from harness import Cluster, check_that, wait_until
from harness.cluster import Node
from harness.data_support import invert_bytes
from harness.network import Response

SLOT_BYTES, SLOT_COUNT = 16384, 32
DEVICE_BYTES = SLOT_BYTES * SLOT_COUNT
DEVICES = ("disk", "memory")
MAX_SESSIONS, MAX_SNAPSHOTS, RETRY_SECONDS = 6, 3, 240

# The seed of each slot of the disk, and then of the memory. 0 stands for zeros.
Contents = tuple[int, ...]
EMPTY: Contents = (0,) * (2 * SLOT_COUNT)


def create_slot(seed: int) -> bytes:
    return random.Random(seed).randbytes(SLOT_BYTES) if seed else bytes(SLOT_BYTES)


def replace_slots(contents: Contents, index: int, seeds: Contents) -> Contents:
    return contents[:index] + seeds + contents[index + len(seeds) :]


@dataclass
class Session:
    id: str
    versions: list[Contents]  # From the latest confirmed save to the latest acknowledged write.
    unknown_writes: list[tuple[int, Contents]] = field(default_factory=list)
    host: str = ""
    verified_at: float = field(default_factory=time.monotonic)
    is_saved: bool = False
    may_rewind: bool = False
    is_lender: bool = False
    rollback_count: int = 0
    has_consented: bool = False

    def mark_saved(self) -> None:
        self.versions, self.is_saved = self.versions[-1:], True


class Record:
    """The requests and faults of one run, and what the clients need to know of the faults."""

    def __init__(self, cluster: Cluster, path: str) -> None:
        self.cluster, self.file, self.lock = cluster, open(path, "w", buffering=1), threading.Lock()  # noqa: SIM115
        self.counts: collections.Counter[str] = collections.Counter()
        self.former_replicas: list[Node] = []
        self.is_calm, self.damages_packs, self.has_migrations = True, False, False
        self.crashed_at: dict[str, float] = {}  # By host: the end of its latest loss of all VMs.
        self.witness_lost_at = 0.0  # The end of the latest fault after which any session may need consent.
        self.slot_seeds = {bytes(SLOT_BYTES)[:16]: 0}

    def get_last_crash_time(self) -> float:
        return max(self.crashed_at.values(), default=0)

    def write_event(self, kind: str, **fields: Any) -> None:
        with self.lock:
            self.counts[kind] += 1
            self.file.write(json.dumps({"time": round(time.time(), 3), "kind": kind, **fields}) + "\n")

    def report_violation(self, rule: str, subject: str, detail: object) -> None:
        self.write_event(rule, subject=subject, detail=str(detail))
        check_that(False, f"{time.strftime('%T')} {rule} {subject}", detail)

    def create_seeds(self, generator: random.Random, count: int) -> tuple[Contents, bytes]:
        seeds = tuple(generator.getrandbits(48) + 1 for _ in range(count))
        slots = [create_slot(seed) for seed in seeds]
        self.slot_seeds.update({slot[:16]: seed for slot, seed in zip(slots, seeds, strict=True)})
        return seeds, b"".join(slots)

    def decode_device(self, data: bytes) -> Contents:
        """Return the seed of each slot of data, or -1 for bytes that no client wrote."""
        slots = (data[offset : offset + SLOT_BYTES] for offset in range(0, DEVICE_BYTES, SLOT_BYTES))
        pairs = ((self.slot_seeds.get(slot[:16], 0), slot) for slot in slots)
        return tuple(seed if create_slot(seed) == slot else -1 for seed, slot in pairs)


class SessionLostError(Exception):
    """The client cannot continue with a session. A violation, if any, is already reported."""


class FamilyClient:
    """Sends one request at a time, so the expected contents of each session are known."""

    def __init__(self, record: Record, name: str, seed: str, consents_during_faults: bool) -> None:
        self.record, self.cluster, self.name, self.random = record, record.cluster, name, random.Random(seed)
        self.consents_during_faults = consents_during_faults
        self.sessions: dict[str, Session] = {}
        self.snapshots: dict[str, Contents] = {}
        self.template: Contents | None = None
        self.deleted_sessions: list[str] = []
        self.deleted_snapshots: list[str] = []
        self.name_count = 0
        self.rolls_back_automatically, self.builds_templates = False, True

    def create_name(self) -> str:
        self.name_count += 1
        return f"{self.name}-{self.name_count}"

    def call_api(self, method: str, path: str, body: Any = None) -> Response:
        """Repeat a request until its outcome is known. A former replica gets a share of the changes."""
        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            is_change = method != "GET" and not path.endswith(("resume", "evict"))
            former = self.record.former_replicas if is_change else []
            node = self.random.choice(self.cluster.coordinators + former)
            response = self.cluster.call_api(method, path, body, 3 if node in former else 25, node)
            if response.status:
                fields = {"status": response.status, "reply": response.body[:700].decode(), "replica": node.name}
                self.record.write_event("call", request=f"{method} {path}", body=body, **fields)
            if 200 <= response.status < (300 if node in former else 500) and response.status != 429:
                return response
            if time.monotonic() > deadline:
                self.record.report_violation("not_settled", f"{method} {path}", response)
                raise SessionLostError
            time.sleep(0.3)

    def resume_session(self, session: Session) -> dict[str, Any]:
        path, deadline = f"sessions/{session.id}", time.monotonic() + RETRY_SECONDS
        refusal_count = 0
        if self.random.random() < 0.5:
            body = {"host": self.random.choice(list(self.cluster.hosts))}
            self.cluster.call_api("POST", f"{path}/resume", body, 5)
        while time.monotonic() < deadline:
            response = self.call_api("POST", f"{path}/resume", {})
            if response.status == 200:
                return response.json
            state = self.call_api("GET", path).json
            has_crashed = self.record.crashed_at.get(session.host, 0) > session.verified_at or not session.host
            has_crashed |= self.record.has_migrations and self.record.get_last_crash_time() > session.verified_at
            refusal_count = refusal_count + 1 if self.record.is_calm else 0
            if response.status in (404, 410) and (response.status == 404 or refusal_count > 3):
                if session.is_saved or not has_crashed or response.status == 404:
                    self.record.report_violation("session_lost", session.id, state)
                raise SessionLostError
            if response.json.get("code") == "rollback_required" and (self.consents_during_faults or refusal_count > 3):
                # A resume can have started a VM on a host that crashed before the first read.
                last_loss_time = max([self.record.witness_lost_at, *self.record.crashed_at.values()])
                if self.record.is_calm and last_loss_time < session.verified_at:
                    self.record.report_violation("needless_consent", session.id, state)
                # A consent gives up nothing while the VM's host is present.
                session.may_rewind |= has_crashed or refusal_count <= 3
                session.has_consented = True
                self.record.write_event("consent", session=session.id, may_rewind=session.may_rewind)
                self.call_api("POST", f"{path}/resume", {"allow_rollback": True, "epoch": state["epoch"]})
            time.sleep(0.5)
        self.record.report_violation("not_settled", session.id, response)
        raise SessionLostError

    def check_rollback_count(self, session: Session, state: dict[str, Any], reads: list[Response]) -> None:
        """Allow session to rewind if its policy has rolled it back after a fault."""
        count = state["rollback_count"]
        header_counts = {read.headers.get("Sandplane-Rollback-Count") for read in reads}
        if count < session.rollback_count or header_counts != {str(count)}:
            detail = f"earlier={session.rollback_count} session={count} headers={header_counts}"
            self.record.report_violation("wrong_rollback_count", session.id, detail)
        if count > session.rollback_count and not session.has_consented:
            self.record.write_event("automatic_rollback", session=session.id)
            if not self.rolls_back_automatically or self.record.get_last_crash_time() < session.verified_at:
                self.record.report_violation("unrequested_rollback", session.id, state)
            session.may_rewind = True
        session.may_rewind &= count > session.rollback_count
        session.rollback_count, session.has_consented = count, False

    def verify_session(self, session: Session) -> dict[str, Any]:
        """Resume session, compare all of its bytes, and return its state."""
        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            start_time, state = time.monotonic(), self.resume_session(session)
            reads = [self.cluster.call_guest(state, "GET", f"{it}?offset=0&length={DEVICE_BYTES}") for it in DEVICES]
            if all(read.status == 200 for read in reads):
                break
            if time.monotonic() > deadline:
                self.record.report_violation("unreadable", session.id, reads)
                raise SessionLostError
            time.sleep(0.3)
        self.check_rollback_count(session, state, reads)
        actual = self.record.decode_device(reads[0].body) + self.record.decode_device(reads[1].body)
        latest = session.versions[-1]
        self.record.write_event("read", session=session.id, host=state["host"], is_latest=actual == latest)
        if actual in (replace_slots(latest, *write) for write in session.unknown_writes):
            session.versions.append(actual)
        elif actual != latest:
            if actual not in session.versions or not session.may_rewind:
                rule = "acknowledged_write_lost" if actual in session.versions else "wrong_or_unsaved_bytes"
                slots = [index for index, seed in enumerate(actual) if seed != latest[index]]
                self.record.report_violation(rule, session.id, f"slots={slots} state={state}")
                raise SessionLostError
            self.record.write_event("rewind", session=session.id)
            del session.versions[session.versions.index(actual) + 1 :]
        session.host, session.verified_at, session.may_rewind = state["host"], start_time, False
        return state

    def write_session(self, session: Session) -> None:
        state = self.verify_session(session)
        for _ in range(self.random.randint(1, 4)):
            device_index, count = self.random.randrange(2), self.random.choice((1, 1, 2, 8, 24))
            index = self.random.randint(0, SLOT_COUNT - count)
            seeds, data = self.record.create_seeds(self.random, count)
            path = f"{DEVICES[device_index]}?offset={index * SLOT_BYTES}"
            status = self.cluster.call_guest(state, "PUT", path, data).status
            self.record.write_event("write", session=session.id, path=path, slot_count=count, status=status)
            write = (device_index * SLOT_COUNT + index, seeds)
            if status != 200:
                session.unknown_writes += [] if 400 <= status < 500 else [write]
                self.verify_session(session)
                return
            session.versions.append(replace_slots(session.versions[-1], *write))

    def save_session(self, session: Session, command: str) -> None:
        path = f"sessions/{session.id}"
        state = self.call_api("GET", path).json
        if state.get("state") != "active" or state["rollback_required"]:
            return
        response = self.call_api("POST", f"{path}/{command}", {"epoch": state["epoch"]})
        if response.status == 200:
            session.mark_saved()
        elif response.status == 202 and self.random.random() < 0.7:
            deadline = time.monotonic() + 10
            while (state := self.call_api("GET", path).json).get("state") == "evicting" and time.monotonic() < deadline:
                time.sleep(0.2)
            if state.get("state") == "idle" and not state["rollback_required"]:
                session.mark_saved()

    def damage_held_packs(self, session: Session) -> None:
        """Damage the stored packs of a session whose VM has loaded all of its pages, and evict it."""
        self.write_session(session)
        self.save_session(session, "checkpoint")
        state = self.verify_session(session)
        for path in self.cluster.list_objects(f"%2Fsessions%2F{session.id}%2F"):
            if path.suffix == ".pack":
                with contextlib.suppress(FileNotFoundError):
                    path.unlink() if self.random.random() < 0.5 else invert_bytes(path, path.stat().st_size // 2)
                    self.record.write_event("pack_damaged", key=path.name, host=state["host"])
        self.call_api("POST", f"sessions/{session.id}/evict", {"epoch": state["epoch"]})
        wait_until(lambda: self.call_api("GET", f"sessions/{session.id}").json["state"] != "evicting", RETRY_SECONDS)

    def fork_session(self, session: Session) -> None:
        session.is_lender = True
        ids = [self.create_name() for _ in range(self.random.randint(1, 2))]
        body = {"ids": ids, "idle": self.random.random() < 0.6}
        if self.call_api("POST", f"sessions/{session.id}/fork", body).status in (200, 201):
            self.record.write_event("fork", session=session.id, ids=ids)
            self.sessions.update({it: Session(it, session.versions[-1:], is_saved=True) for it in ids})

    def create_snapshot(self, session: Session) -> None:
        name, session.is_lender = self.create_name(), True
        body = {"name": name, "request_id": self.random.getrandbits(63)}
        if self.call_api("POST", f"sessions/{session.id}/snapshots", body).status in (200, 201):
            self.record.write_event("snapshot", session=session.id, name=name)
            self.snapshots[name] = session.versions[-1]

    def create_session(self, contents: Contents, **fields: Any) -> Session:
        session = Session(self.create_name(), [contents])
        if self.rolls_back_automatically:
            fields["rollback_policy"] = "automatic"
        response = self.call_api("POST", "sessions", {"id": session.id, **fields})
        if response.status not in (200, 201):
            self.record.report_violation("source_lost", str(fields), response)
            raise SessionLostError
        self.sessions[session.id] = session
        return session

    def delete_session(self, session: Session) -> None:
        response = self.call_api("DELETE", f"sessions/{session.id}")
        del self.sessions[session.id]
        self.deleted_sessions.append(session.id)
        self.record.write_event("delete", session=session.id, status=response.status)

    def delete_snapshot(self, name: str) -> None:
        self.call_api("DELETE", f"snapshots/{name}")
        del self.snapshots[name]
        self.deleted_snapshots.append(name)

    def replace_template(self) -> None:
        """Rebuild or delete the family's template. After a failure its build is unknown, so it is not used."""
        self.template = None
        if self.random.random() < 0.3:
            self.cluster.run_cli("template", "delete", self.name)
            return
        seeds, data = self.record.create_seeds(self.random, SLOT_COUNT)
        path = self.cluster.directory / f"{self.name}.img"
        path.write_bytes(data)
        flags = ("--disk-image", path, "--memory", DEVICE_BYTES, "--disk", DEVICE_BYTES)
        result = self.cluster.run_cli(
            "template", "build", self.name, *flags, *self.cluster.store_arguments, timeout=600
        )
        self.record.write_event("template" if result.returncode == 0 else "template_error", error=result.stderr[-300:])
        self.template = replace_slots(EMPTY, 0, seeds) if result.returncode == 0 else None

    def run_step(self) -> None:
        session = self.random.choice(list(self.sessions.values())) if self.sessions else None
        snapshot = self.random.choice(list(self.snapshots)) if self.snapshots else None
        has_room = len(self.sessions) < MAX_SESSIONS
        steps: list[tuple[float, Callable[[], object]]] = [(0.3 * self.builds_templates, self.replace_template)]
        if has_room:
            steps.append((0.2, lambda: self.create_session(EMPTY, memory_bytes=DEVICE_BYTES, disk_bytes=DEVICE_BYTES)))
        if has_room and (template := self.template):
            steps.append((0.7, lambda: self.create_session(template, template=self.name)))
        if snapshot:
            steps.append((0.7, lambda: self.delete_snapshot(snapshot)))
            steps.append((has_room, lambda: self.create_session(self.snapshots[snapshot], snapshot=snapshot)))
        if session:
            steps += [
                (7, lambda: self.write_session(session)),
                (5, lambda: self.save_session(session, "evict")),
                (1, lambda: self.save_session(session, "checkpoint")),
                (3 * (self.record.damages_packs and not session.is_lender), lambda: self.damage_held_packs(session)),
                (2 * has_room, lambda: self.fork_session(session)),
                (len(self.snapshots) < MAX_SNAPSHOTS, lambda: self.create_snapshot(session)),
                (1.5 * (len(self.sessions) > 3), lambda: self.delete_session(session)),
            ]
        try:
            self.random.choices([step for _, step in steps], [weight for weight, _ in steps])[0]()
        except SessionLostError:
            self.sessions.pop(session.id if session else "", None)

    def audit_sessions(self) -> None:
        """Read every session and leave it idle."""
        for session in list(self.sessions.values()):
            try:
                self.verify_session(session)
                self.save_session(session, "evict")
            except SessionLostError:
                del self.sessions[session.id]

    def audit_catalog(self) -> None:
        for name, contents in self.snapshots.items():
            self.verify_session(self.create_session(contents, snapshot=name))
        if self.template:
            self.verify_session(self.create_session(self.template, template=self.name))
        for name in self.deleted_snapshots:
            if (response := self.call_api("GET", f"snapshots/{name}")).status != 404:
                self.record.report_violation("deleted_snapshot_revived", name, response)
        for name in self.deleted_sessions:
            response = self.call_api("GET", f"sessions/{name}")
            if response.status != 404 and response.json.get("dead_reason") != "deleted":
                self.record.report_violation("deleted_session_revived", name, response)
