#!/usr/bin/env python3
"""Falsify passing records of run_families.py or run_guests.py, once for each rule, and expect that rule to fire.

Usage: falsify_records.py DIRECTORY... Each record needs rollbacks that have lost writes.
"""

import copy
import sys
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from check_families import QUOTA_TENANT, FamilyChecker
from check_guests import GuestChecker
from record import Event, read_events
from rules import Checker

# Changes or removes one event, which its rule has accepted.
Mutation = Callable[[Event], object]


def change_reply(**fields: object) -> Mutation:
    return lambda event: event["reply"].update(fields)


def change_event(**fields: object) -> Mutation:
    return lambda event: event.update(fields)


def add_listed_sessions(count: int, tenant: str) -> Mutation:
    session = {"id": "other", "state": "active", "dead_reason": None, "metadata": {"tenant": tenant}}
    return lambda event: event["reply"]["sessions"].extend([session] * count)


# Each of these is applied to an event for which the checker has evaluated that rule.
EVENT_MUTATIONS: dict[type[Checker], dict[str, Mutation]] = {
    FamilyChecker: {
        "wrong_or_unsaved_bytes": lambda event: event["contents"].__setitem__(5, -1),
        "wrong_write_sequence": lambda event: event.update(sequence=event.get("sequence", 0) + 100),
        "wrong_rollback_count": change_event(rollback_counts=["99", "99"]),
        "old_binding_answered": change_event(status=200),
        "old_epoch_accepted": change_event(status=202),
        "epoch_regressed": change_reply(epoch=0),
        "epoch_with_two_hosts": change_reply(host="other"),
        "idle_without_snapshot": change_reply(saved_at=None),
        "session_lost": change_event(status=404),
        "wrong_settings": change_reply(priority="other"),
        "deleted_session_revived": change_event(status=200, reply={"dead_reason": None}),
        "deleted_snapshot_revived": change_event(status=200),
        "foreign_session_visible": change_event(status=200),
        "foreign_session_listed": add_listed_sessions(1, "other"),
        "session_not_listed": change_reply(sessions=[]),
        "quota_exceeded": add_listed_sessions(4, QUOTA_TENANT),
        "revoked_key_accepted": change_event(status=200, reply={"sessions": []}),
        "key_lost": change_event(status=401),
        "interactive_evicted_first": change_event(evicted=["interactive", "batch"]),
        "session_in_two_cells": change_event(accepting_cells=[0, 1]),
        "other_cell_unavailable": change_event(status=503),
    },
    GuestChecker: {
        "line_not_seen_once": lambda event: event.update(text=event["text"] * 2),
        "input_not_seen_once": lambda event: event.update(text=event["text"] * 2),
        "wrong_page_contents": change_event(text="corrupt 1\n"),
        "command_ran_twice": lambda event: event["result"].append(str(event["number"])),
        "wrong_file_contents": lambda event: event.update(result=0 if event["kind"] == "download" else []),
        "needless_error": change_event(error="timeout", size=0),
        "wrong_rollback_count": change_event(result=99),
        "cut_stream_looks_complete": change_event(error=None),
    },
}


def remove_exposure(events: list[Event]) -> None:
    """Each fault has hit another host than that of the lost VM."""
    for event in events:
        if event["kind"] == "fault":
            event.update(exposed=[], loses_witness=False, name="crash_host")


def remove_consents(events: list[Event]) -> None:
    for event in events:
        (event.get("body") or {}).pop("allow_rollback", None)


def hide_rollbacks(events: list[Event]) -> None:
    for event in events:
        if event["kind"] == "info" and not event["error"]:
            event["result"] = 0
        elif event["kind"] in ("read", "write"):
            event.update(rollback_counts=["0", "0"], rollback_count="0")
        elif "rollback_count" in event.get("reply", {}):
            event["reply"]["rollback_count"] = 0


def confirm_every_write(events: list[Event]) -> None:
    """A checkpoint follows each write, so each rewind loses a saved one."""
    for index in reversed([it for it, event in enumerate(events) if event["kind"] == "write"]):
        tenant, _, name = events[index]["session"].rpartition("~")
        request = {"tenant": tenant or "default", "key": "", "method": "POST", "path": f"sessions/{name}/checkpoint"}
        reply = {"body": {"epoch": 1 << 62}, "status": 200, "reply": {}}
        events.insert(index + 1, {**events[index], "kind": "call", **request, **reply})


def stop_saving(events: list[Event]) -> None:
    for event in events:
        if event["kind"] == "call" and event["reply"].get("state") == "active":
            event["reply"]["saved_at"] = None


def lower_age_bound(events: list[Event]) -> None:
    """Each lost write is older than the bound."""
    events[0]["max_unsaved_age"] = -1000


RECORD_MUTATIONS: dict[type[Checker], list[tuple[str, Callable[[list[Event]], None]]]] = {
    FamilyChecker: [
        ("needless_loss", remove_exposure),
        ("acknowledged_write_lost", remove_exposure),
        ("acknowledged_write_lost", hide_rollbacks),
        ("wrong_or_unsaved_bytes", confirm_every_write),
        ("unrequested_rollback", remove_consents),
        ("unsaved_too_long", stop_saving),
        ("old_write_lost", lower_age_bound),
    ],
    GuestChecker: [
        ("acknowledged_write_lost", remove_exposure),
        ("acknowledged_write_lost", hide_rollbacks),
        ("needless_stream_cut", remove_exposure),
        ("old_write_lost", lower_age_bound),
    ],
}


def list_fired_rules(checker_type: type[Checker], events: list[Event]) -> set[str]:
    return {rule for rule, _ in checker_type(events).check_events().violations}


def is_event_mutation_detected(checker: Checker, rule: str, mutation: Mutation) -> bool:
    """Try up to 20 events, because a mutation can fit only some: the first host of an epoch may be any."""
    candidates = checker.evaluated_events[rule]
    for event in candidates[:: len(candidates) // 20 + 1]:
        falsified = copy.deepcopy(event)
        mutation(falsified)
        if rule in list_fired_rules(type(checker), [falsified if it is event else it for it in checker.events]):
            return True
    return False


def falsify_record(directory: Path) -> bool:
    events = read_events(directory)
    checker_type = GuestChecker if any(it["kind"] == "output" for it in events) else FamilyChecker
    checker = checker_type(events).check_events()
    assert not checker.violations, f"the record in directory={directory} does not pass"
    results = {
        rule: is_event_mutation_detected(checker, rule, mutation)
        for rule, mutation in EVENT_MUTATIONS[checker_type].items()
        if checker.settings.get("cell_count") != 1 or "cell" not in rule
    }
    for rule, mutate_record in RECORD_MUTATIONS[checker_type]:
        mutate_record(events := read_events(directory))
        results[f"{rule} after {mutate_record.__name__}"] = rule in list_fired_rules(checker_type, events)
    missed = [name for name, is_detected in results.items() if not is_detected]
    print(f"{directory}: {len(results) - len(missed)} of {len(results)} falsifications detected; missed: {missed}")
    return not missed


sys.exit(not all([falsify_record(Path(argument)) for argument in sys.argv[1:]]))
