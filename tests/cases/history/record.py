"""The record of one run: each request, reply and fault as a line of JSON, with wall-clock times."""

import collections
import contextlib
import json
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from harness import Cluster
from harness.cluster import Node

Event = dict[str, Any]
SESSION_FIELDS = "id state epoch host rollback_required rollback_count rollback_policy dead_reason priority metadata"


def summarize_reply(reply: Any) -> Any:
    """Return reply without the tokens and the other fields of its sessions that no rule uses."""
    if isinstance(reply, list):
        return [summarize_reply(item) for item in reply]
    if not isinstance(reply, dict):
        return reply
    if "saved_snapshot" not in reply:
        return {key: summarize_reply(value) for key, value in reply.items()}
    fields = {key: reply[key] for key in SESSION_FIELDS.split()}
    return {**fields, "saved_at": (reply["saved_snapshot"] or {}).get("saved_at")}


def read_events(directory: Path) -> list[Event]:
    with open(directory / "record.jsonl") as file:
        return [json.loads(line) for line in file]


class Record:
    """Writes the events, and holds what the clients and the faults need to know of each other."""

    def __init__(self, cells: list[Cluster], directory: Path) -> None:
        self.cells, self.lock = cells, threading.Lock()
        self.file = open(directory / "record.jsonl", "w", buffering=1)  # noqa: SIM115
        self.counts: collections.Counter[str] = collections.Counter()
        self.former_replicas: list[Node] = []
        self.routers: list[Node] = []
        self._catalog_lock = threading.Lock()
        self.joined_cells = cells[:1]
        self.is_calm, self.is_store_killed = True, False
        self.open_transfers: list[dict[str, Node]] = []
        self._hosts_by_port = {
            urlsplit(host.arguments[host.arguments.index("--advertise-url") + 1]).port: host
            for cell in cells
            for host in cell.hosts.values()
        }

    def write_event(self, kind: str, **fields: Any) -> None:
        with self.lock:
            self.counts[kind] += 1
            self.file.write(json.dumps({"kind": kind, "end": time.time(), **fields}) + "\n")

    def report_violation(self, rule: str, subject: str, detail: object) -> None:
        """Record a violation that needs no model, such as a timeout."""
        self.write_event("violation", rule=rule, subject=subject, detail=str(detail))
        print(f"{time.strftime('%T')} {rule} {subject}: {str(detail)[:300]}")

    def lock_catalog(self) -> contextlib.AbstractContextManager[object]:
        """Only a router copies keys and templates to all cells, so none may change during the first `cell add`."""
        return contextlib.nullcontext() if self.routers else self._catalog_lock

    def get_bound_host(self, session: dict[str, Any]) -> Node:
        return self._hosts_by_port[urlsplit(session["binding"]["url"]).port]

    @contextlib.contextmanager
    def announce_transfer(self, **hosts_by_role: Node) -> Iterator[None]:
        """Let a fault select the `source`, `destination` or `peer` of a transfer that is in progress."""
        self.open_transfers.append(hosts_by_role)
        try:
            yield
        finally:
            self.open_transfers.remove(hosts_by_role)
