#!/usr/bin/env python3
"""Check a record of run_guests.py against the promises in README.md. Usage: check_guests.py DIRECTORY"""

import collections
import re
import sys
from dataclasses import dataclass, field
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from record import Event, read_events
from rules import DRAINS, Checker, report_results

MAX_REPEATED_BODY_BYTES = 65536
# A failure can follow the end of its fault by this much, and by one more lease if the VM is lost.
ERROR_DELAY_SECONDS, LOSS_DELAY_SECONDS = 2, 15
LINE_PATTERN = re.compile(r"(\d+) ([0-9a-f]{8}) ([0-9a-f]{8})")


@dataclass
class Stream:
    is_first: bool = True
    started_at: float = 0  # The time of its first output.
    partial_line: str = ""
    previous_line: tuple[int, str] | None = None  # Its number and nonce.


@dataclass
class Sandbox:
    journal: list[str] = field(default_factory=list)
    appended_at: dict[str, float] = field(default_factory=dict)  # By number, if it was acknowledged.
    unknown_numbers: set[str] = field(default_factory=set)
    verified_at: float = 0
    uploads: list[Event] = field(default_factory=list)
    rollback_count: int = 0


class GuestChecker(Checker):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        self.sandboxes: dict[str, Sandbox] = collections.defaultdict(Sandbox)
        self.streams: dict[tuple[str, str], Stream] = collections.defaultdict(Stream)
        self.inputs: dict[str, list[Event]] = collections.defaultdict(list)
        self.infos: dict[str, list[Event]] = collections.defaultdict(list)
        for event in events:
            if event["kind"] == "input" and not event["error"]:
                self.inputs[event["session"]].append(event)
            elif event["kind"] == "info" and not event["error"]:
                self.infos[event["session"]].append(event)

    def is_affected(self, session: str, fault: Event) -> bool:
        """Return whether session may need a rollback after fault, which is one of its `list_causes`.

        A session that serves on another host than the fault's target continues. A fault without one affects all.
        """
        is_migrating = any(it["start"] < fault["end"] and it["end"] > fault["start"] for it in self.migrations[session])
        is_on_target = session in fault["exposed"] or session in fault["restarted_host_sessions"]
        return is_on_target or is_migrating or not fault["targets"]

    def is_disturbed(self, event: Event, harmless_faults: tuple[str, ...]) -> bool:
        """Return whether a fault can explain the failure of event. The death of another host does not."""
        start = event.get("start", event["end"]) - ERROR_DELAY_SECONDS
        causes = self.list_causes(event["session"], start - LOSS_DELAY_SECONDS, event["end"])
        if any(self.is_affected(event["session"], it) for it in causes):
            return True
        for fault in (it for it in self.faults if it["start"] < event["end"] and it["end"] > start):
            names = {part.partition(":")[0] for part in fault["name"].split("+")}
            if names - {*harmless_faults, "crash_host", "erase_host"}:
                return True
        return False

    def is_rollback_reported(self, session: str, since: float, now: float) -> bool:
        earlier_count = max((it["result"] for it in self.infos[session] if it["end"] < since), default=0)
        later_count = next((it["result"] for it in self.infos[session] if it["start"] > now), 0)
        return later_count > earlier_count

    def check_error(self, event: Event) -> bool:
        """Return whether the request of event has succeeded."""
        self.counts["failed_requests" if event["error"] else "requests"] += 1
        is_refusable = event.get("size", 0) > MAX_REPEATED_BODY_BYTES
        self.require(not event["error"] or is_refusable or self.is_disturbed(event, DRAINS), "needless_error", event)
        return not event["error"]

    check_input = check_error

    def check_stream_end(self, event: Event) -> None:
        self.counts["cut_streams"] += 1
        self.require(event["error"], "cut_stream_looks_complete", event)
        self.require(self.is_disturbed(event, (*DRAINS, "restart_agent")), "needless_stream_cut", event)
        self.streams[event["session"], event["stream"]] = Stream(is_first=False)

    def check_output(self, event: Event) -> None:
        stream = self.streams[event["session"], event["stream"]]
        stream.started_at = stream.started_at or event["end"]
        *lines, stream.partial_line = (stream.partial_line + event["text"]).split("\n")
        for line in lines:
            self.counts["lines"] += 1
            if event["stream"] == "echo":
                self.check_echo_line(event, stream, line)
            else:
                self.check_numbered_line(event, stream, line.rstrip("\r"))

    def check_echo_line(self, event: Event, stream: Stream, line: str) -> None:
        number, previous = int(line) if line.isdigit() else -1, stream.previous_line
        if previous or stream.is_first:
            session, previous_number = event["session"], previous[0] if previous else -1
            skipped = (it for it in self.inputs[session] if previous_number < it["number"] < number)
            # A rollback ends a stream, so it can have lost only the inputs before this one.
            is_complete = all(self.is_rollback_reported(session, it["start"], stream.started_at) for it in skipped)
            self.require(number > previous_number and is_complete, "input_not_seen_once", event)
        stream.previous_line = (number, "")

    def check_numbered_line(self, event: Event, stream: Stream, line: str) -> None:
        self.require("corrupt" not in line, "wrong_page_contents", event)
        # A terminal starts with its shell's output, and its later streams start where the previous one ended.
        is_terminal_start = event["stream"] == "terminal" and not stream.previous_line
        if match := LINE_PATTERN.search(line):
            expected = stream.previous_line or (-1, "00000000")
            is_next = (int(match[1]) - 1, match[2]) == expected
            self.require(is_next or (is_terminal_start and not stream.is_first), "line_not_seen_once", event)
            stream.previous_line = (int(match[1]), match[3])
        else:
            self.require(is_terminal_start or "corrupt" in line, "line_not_seen_once", event)

    def check_info(self, event: Event) -> None:
        if self.check_error(event):
            session = event["session"]
            causes = self.list_causes(session, 0, event["end"])
            # A recovery without a witness raises the count by an unknown amount.
            max_count = float("inf") if any(it["loses_witness"] for it in causes) else len(causes)
            sandbox = self.sandboxes[session]
            self.require(sandbox.rollback_count <= event["result"] <= max_count, "wrong_rollback_count", event)
            self.counts["rollbacks"] += event["result"] > sandbox.rollback_count
            sandbox.rollback_count = event["result"]

    def check_upload(self, event: Event) -> None:
        self.check_error(event)
        self.sandboxes[event["session"]].uploads.append(event)

    def check_download(self, event: Event) -> None:
        uploads = self.sandboxes[event["session"]].uploads
        if uploads[-1]["error"] and "NotFound" in (event["error"] or ""):
            return
        if self.check_error(event) and not uploads[-1]["error"]:
            is_rolled_back = self.is_rollback_reported(event["session"], uploads[-1]["start"], event["end"])
            expected = [it["checksum"] for it in (uploads if is_rolled_back else uploads[-1:])]
            self.require(event["result"] in expected, "wrong_file_contents", event)

    def check_append(self, event: Event) -> None:
        session, number = event["session"], str(event["number"])
        sandbox = self.sandboxes[session]
        if not self.check_error(event):
            sandbox.unknown_numbers.add(number)
            return
        journal, previous = event["result"], sandbox.journal
        self.require(len(set(journal)) == len(journal), "command_ran_twice", event)
        pairs = enumerate(zip(previous, journal, strict=False))
        kept_count = next((index for index, (old, new) in pairs if old != new), min(len(previous), len(journal)))
        new_numbers = set(journal[kept_count:]) - sandbox.unknown_numbers
        self.require(new_numbers == {number}, "wrong_file_contents", event)
        if lost_numbers := previous[kept_count:]:
            self.counts["rewinds"] += 1
            causes = self.list_causes(session, sandbox.verified_at, event["end"])
            causes = [it for it in causes if session in it["exposed"]]
            is_reported = self.is_rollback_reported(session, sandbox.verified_at, event["end"])
            if self.require(is_reported and causes, "acknowledged_write_lost", event):
                written_at = sandbox.appended_at.get(lost_numbers[0], event["end"])
                self.check_unsaved_age(event, session, written_at, causes[0]["start"], "old_write_lost")
        sandbox.journal, sandbox.verified_at, sandbox.appended_at[number] = journal, event["start"], event["end"]


if __name__ == "__main__":
    sys.exit(not report_results(GuestChecker(read_events(Path(sys.argv[1]))).check_events()))
