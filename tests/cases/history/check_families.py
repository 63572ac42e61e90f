#!/usr/bin/env python3
"""Check a record of run_families.py against the promises in README.md. Usage: check_families.py DIRECTORY"""

import collections
import re
import sys
from dataclasses import dataclass, field, replace
from datetime import datetime
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from record import Event, read_events
from rules import BACKOFF_SECONDS, Checker, report_results

SLOT_COUNT, DEVICES = 32, ("disk", "memory")
QUOTA_TENANT, QUOTAS = "limited", {"sessions": 5, "running_sessions": 3}
UNMODELED_TENANTS = (QUOTA_TENANT, "large", "region")
# A recovery raises the `rollback_count` of each session that then needs a consent by more than this.
MIN_RECOVERY_STEP = 1 << 31

# The seed of each slot of the disk, and then of the memory. 0 stands for zeros.
Contents = tuple[int, ...]
EMPTY: Contents = (0,) * (2 * SLOT_COUNT)


def get_stored_name(tenant: str, name: str) -> str:
    return name if tenant == "default" else f"{tenant}~{name}"


def apply_write(contents: Contents, write: Event) -> Contents:
    return contents[: write["index"]] + tuple(write["seeds"]) + contents[write["index"] + len(write["seeds"]) :]


@dataclass
class Version:
    contents: Contents
    sequence: int | None = None
    write: Event | None = None  # The acknowledged write that created it.


@dataclass
class Session:
    name: str
    settings: dict[str, Any]
    versions: list[Version]  # From the latest confirmed save to the latest acknowledged write.
    verified_at: float
    unknown_writes: list[Event] = field(default_factory=list)
    is_saved: bool = False
    is_deleted: bool = False
    has_consented: bool = False
    epoch: int = 0
    bound_host: str | None = None  # Of that epoch.
    rollback_count: int = 0
    verified_rollback_count: int = 0  # At the latest read.

    def mark_saved(self) -> None:
        if self.rollback_count == self.verified_rollback_count:
            self.versions, self.is_saved = self.versions[-1:], True


class FamilyChecker(Checker):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        self.sessions: dict[str, Session] = {}
        self.snapshots: dict[str, Session | None] = {}  # None after a delete.
        self.templates: dict[str, Contents] = {}
        self.revoked_at: dict[str, float] = {}  # By the key's hash.
        self.revoking_keys: set[str] = set()
        self.cells_by_id: dict[str, set[int]] = collections.defaultdict(set)
        self.first_attempts: dict[str, float] = {}  # By session: the start of its first create or fork.

    def check_template(self, event: Event) -> None:
        self.templates[event["name"]] = apply_write(EMPTY, {"index": 0, "seeds": event["seeds"]})

    def check_pressure(self, event: Event) -> None:
        self.require(set(event["evicted"]) == {"batch"}, "interactive_evicted_first", event)

    def check_racing_create(self, event: Event) -> None:
        self.cells_by_id[event["id"]].update(event["accepting_cells"])
        self.require(len(self.cells_by_id[event["id"]]) <= 1, "session_in_two_cells", event)

    def check_cell_probe(self, event: Event) -> None:
        faults = (
            it for it in self.faults if it["start"] < event["end"] and it["end"] + BACKOFF_SECONDS > event["start"]
        )
        cells = {event["cell"] if re.search("store|router|tail", it["name"]) else it["cell"] for it in faults}
        if cells and event["cell"] not in cells:
            self.require(event["status"] == 200, "other_cell_unavailable", event)

    def check_call(self, event: Event) -> None:
        collection, name, command, *rest = [*event["path"].partition("?")[0].split("/"), "", ""]
        self.check_key(event)
        if collection == "tenants" and event["method"] == "DELETE":
            self.revoking_keys.add(rest[0])
            if event["status"] == 204:
                self.revoked_at.setdefault(rest[0], event["end"])
        elif (collection, name, event["method"], event["status"]) == ("sessions", "", "GET", 200):
            self.check_listing(event)
        elif event["tenant"] in UNMODELED_TENANTS:
            self.counts["quota_refusals"] += event["reply"].get("code") == "quota_exceeded"
        elif collection == "snapshots" and name:
            self.check_snapshot_call(event, get_stored_name(event["tenant"], name))
        elif collection == "sessions" and event["method"] == "POST" and not name:
            self.check_create(event)
        elif session := self.sessions.get(get_stored_name(event["tenant"], name)):
            self.check_session_call(event, session, command)
        elif collection == "sessions" and name and event["method"] == "GET":
            self.require(event["status"] != 200, "foreign_session_visible", event)

    def check_key(self, event: Event) -> None:
        if event["start"] > self.revoked_at.get(event["key"], float("inf")):
            self.require(not 200 <= event["status"] < 300, "revoked_key_accepted", event)
        elif event["key"] not in self.revoking_keys and event["tenant"] != "region":
            self.require(event["status"] != 401, "key_lost", event)

    def check_listing(self, event: Event) -> None:
        tenant = event["tenant"]
        sessions = [it for it in event["reply"]["sessions"] if it["dead_reason"] != "deleted"]
        if tenant == QUOTA_TENANT:
            running_count = sum(it["state"] not in ("idle", "dead") for it in sessions)
            is_within = len(sessions) <= QUOTAS["sessions"] and running_count <= QUOTAS["running_sessions"]
            self.require(is_within, "quota_exceeded", event)
            self.require(all(it["metadata"] == {"tenant": tenant} for it in sessions), "foreign_session_listed", event)
        elif tenant not in ("default", *UNMODELED_TENANTS):
            listed = collections.Counter(get_stored_name(tenant, it["id"]) for it in sessions)
            owned = (it for it in self.sessions.values() if it.name.startswith(f"{tenant}~") and not it.is_deleted)
            expected = collections.Counter(it.name for it in owned)
            self.require(not listed - expected, "foreign_session_listed", event)
            self.require(not expected - listed, "session_not_listed", event)

    def check_snapshot_call(self, event: Event, name: str) -> None:
        if event["method"] == "DELETE" and event["status"] in (204, 404):
            self.snapshots[name] = None
        elif event["method"] == "GET" and name in self.snapshots and not self.snapshots[name]:
            self.require(event["status"] != 200, "deleted_snapshot_revived", event)

    def add_session(self, event: Event, name: str, origin: Session, settings: dict[str, Any]) -> Session:
        name, version = get_stored_name(event["tenant"], name), replace(origin.versions[-1], write=None)
        self.sessions[name] = Session(name, settings, [version], self.first_attempts[name], list(origin.unknown_writes))
        return self.sessions[name]

    def check_create(self, event: Event) -> None:
        body = event["body"]
        self.first_attempts.setdefault(get_stored_name(event["tenant"], body["id"]), event["start"])
        if event["status"] not in (200, 201):
            is_final = 400 <= event["status"] < 500 and event["status"] not in (421, 429)
            self.require(not is_final or event["is_former"], "source_lost", event)
            return
        origin = Session("", {}, [Version(self.templates[body["template"]] if "template" in body else EMPTY)], 0)
        if "snapshot" in body:
            origin = self.snapshots[get_stored_name(event["tenant"], body["snapshot"])] or origin
        settings = {key: body[key] for key in ("priority", "rollback_policy", "metadata")}
        self.check_state(event, self.add_session(event, body["id"], origin, settings))

    def check_session_call(self, event: Event, session: Session, command: str) -> None:
        status, body = event["status"], event["body"] or {}
        if session.is_deleted:
            is_deleted = status != 200 or event["reply"].get("dead_reason") == "deleted"
            self.require(is_deleted, "deleted_session_revived", event)
            return
        if event["method"] == "DELETE":
            session.is_deleted = status in (204, 404)
            return
        self.require(status != 404 or event["is_former"], "session_lost", event)
        session.has_consented |= bool(body.get("allow_rollback")) and not 400 <= status < 500
        if command in ("evict", "checkpoint") and body["epoch"] < session.epoch:
            self.require(not 200 <= status < 300, "old_epoch_accepted", event)
        if event["reply"].get("code") == "rollback_required":
            self.require(self.list_causes(session.name, session.verified_at, event["end"]), "needless_loss", event)
        if "epoch" in event["reply"]:
            self.check_state(event, session)
        if status in (200, 201) and command in ("checkpoint", "fork", "snapshots"):
            session.mark_saved()
        if command == "fork":
            for name in body["ids"]:
                self.first_attempts.setdefault(get_stored_name(event["tenant"], name), event["start"])
                if status in (200, 201):
                    self.add_session(event, name, session, session.settings).is_saved = True
                    self.counts["forks"] += 1
        elif command == "snapshots" and status in (200, 201):
            origin = replace(session, versions=session.versions[-1:], unknown_writes=list(session.unknown_writes))
            self.snapshots[get_stored_name(event["tenant"], body["name"])] = origin
            self.counts["snapshots"] += 1

    def check_state(self, event: Event, session: Session) -> None:
        state = event["reply"]
        self.require(all(state[key] == value for key, value in session.settings.items()), "wrong_settings", event)
        self.require(state["epoch"] >= session.epoch, "epoch_regressed", event)
        if state["epoch"] > session.epoch:
            session.epoch, session.bound_host = state["epoch"], None
        if state["state"] == "active":
            self.require(session.bound_host in (None, state["host"]), "epoch_with_two_hosts", event)
            session.bound_host = state["host"]
        self.check_rollback_count(event, session, state["rollback_count"])
        if state["rollback_required"] or state["state"] in ("unreachable", "dead"):
            self.require(self.list_causes(session.name, session.verified_at, event["end"]), "needless_loss", event)
        elif state["state"] == "idle":
            self.require(state["saved_at"], "idle_without_snapshot", event)
            session.mark_saved()
        elif state["state"] == "active" and session.rollback_count == session.verified_rollback_count:
            saved_at = datetime.fromisoformat(state["saved_at"]).timestamp() if state["saved_at"] else 0
            # `saved_at` is later than the capture, so a write that began after it is certainly unsaved.
            writes = (it.write for it in session.versions[1:] if it.write and it.write["start"] > saved_at)
            if write := next(writes, None):
                self.check_unsaved_age(event, session.name, write["end"], event["start"], "unsaved_too_long")

    def check_rollback_count(self, event: Event, session: Session, count: int) -> None:
        self.require(count >= session.rollback_count, "wrong_rollback_count", event)
        if count > session.rollback_count:
            causes = self.list_causes(session.name, session.verified_at, event["end"])
            self.require(causes, "needless_loss", event)
            if count - session.rollback_count > MIN_RECOVERY_STEP and any(it["loses_witness"] for it in causes):
                # This step is no rollback, so it excuses no rewind.
                session.verified_rollback_count += count - session.rollback_count
                session.rollback_count = count
                return
            self.require(count - session.verified_rollback_count <= max(1, len(causes)), "wrong_rollback_count", event)
            # The policy never accepts the `rollback_required` that a recovery sets.
            is_automatic = session.settings["rollback_policy"] == "automatic" and not session.has_consented
            is_exposed = any(session.name in it["exposed"] for it in causes)
            self.require(session.has_consented or (is_automatic and is_exposed), "unrequested_rollback", event)
            self.counts["automatic_rollbacks" if is_automatic else "requested_rollbacks"] += 1
            session.rollback_count, session.has_consented = count, False

    def check_abandoned(self, event: Event) -> None:
        """A session may stay dead only if it was never saved. check_state has required a fault of its host."""
        self.require(event["status"] == 410 and not self.sessions[event["session"]].is_saved, "session_lost", event)

    def check_old_binding(self, event: Event) -> None:
        self.require(event["status"] != 200, "old_binding_answered", event)

    def check_sequence(self, event: Event, session: Session, expected: int | None, actual: int) -> None:
        if expected is not None:
            self.require(0 <= actual - expected <= len(session.unknown_writes), "wrong_write_sequence", event)

    def check_write(self, event: Event) -> None:
        session = self.sessions[event["session"]]
        if event["status"] != 200:
            if not 400 <= event["status"] < 500 and event["reply"].get("code") != "not_forwarded":
                session.unknown_writes.append(event)
            return
        self.counts["writes"] += 1
        self.check_rollback_count(event, session, int(event["rollback_count"] or -1))
        if session.rollback_count > session.verified_rollback_count:
            session.unknown_writes.append(event)  # The next read shows to which version it was applied.
            return
        latest, sequence = session.versions[-1], event["reply"]["write_sequence"]
        self.check_sequence(event, session, latest.sequence, sequence - 1)
        session.versions.append(Version(apply_write(latest.contents, event), sequence, event))

    def check_read(self, event: Event) -> None:
        session, actual = self.sessions[event["session"]], tuple(event["contents"])
        self.counts["reads"] += 1
        self.counts["peer_reads"] += event["source"] == "peer"
        self.require(set(event["rollback_counts"]) == {str(session.rollback_count)}, "wrong_rollback_count", event)

        def is_match(version: Version) -> bool:
            unknown_results = (apply_write(version.contents, write) for write in session.unknown_writes)
            return actual == version.contents or actual in unknown_results

        index = next((it for it in reversed(range(len(session.versions))) if is_match(session.versions[it])), None)
        if self.require(index is not None, "wrong_or_unsaved_bytes", event) and index is not None:
            if lost_versions := session.versions[index + 1 :]:
                self.check_rewind(event, session, lost_versions)
            self.check_sequence(event, session, session.versions[index].sequence, event["sequence"])
            del session.versions[index + 1 :]
        if actual != session.versions[-1].contents:
            session.versions.append(Version(actual))
        session.versions[-1].sequence = event["sequence"]
        session.verified_at, session.verified_rollback_count = event["start"], session.rollback_count

    def check_rewind(self, event: Event, session: Session, lost_versions: list[Version]) -> None:
        causes = self.list_causes(session.name, session.verified_at, event["end"])
        # A consent after a recovery gives up nothing while the VM's host is present.
        causes = [it for it in causes if session.name in it["exposed"]]
        is_reported = session.rollback_count > session.verified_rollback_count
        self.counts["rewinds"] += 1
        if self.require(is_reported and causes, "acknowledged_write_lost", event) and (write := lost_versions[0].write):
            self.check_unsaved_age(event, session.name, write["end"], causes[0]["start"], "old_write_lost")


if __name__ == "__main__":
    sys.exit(not report_results(FamilyChecker(read_events(Path(sys.argv[1]))).check_events()))
