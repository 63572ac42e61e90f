#!/usr/bin/env python3
"""Shows that check_history.py can fail. Usage: falsify_history.py DIRECTORY, the record of a run with rollbacks.

Each mutation changes a copy of the record, and must add a violation of its rule. Exits with 1 if one is missed.
"""

import collections
import copy
import sys

from check_history import check_events, read_events


def find_events(events, **fields):
    return sorted(
        (it for it in events if all(it.get(key) == value for key, value in fields.items())), key=lambda it: it["start"]
    )


def select_middle(events):
    return events[len(events) // 2]


def list_direct(events, operation):
    return [
        it
        for it in find_events(events, kind="guest", operation=operation, status=200)
        if it["epoch"] and it["sequence"] > 9
    ]


def change_read_tag(events):
    select_middle(list_direct(events, "read"))["runs"][0][0] += 1


def lower_read_sequence(events):
    select_middle(list_direct(events, "read"))["sequence"] -= 5


def refuse_applied_writes(events):
    for write in find_events(
        events, session=select_middle(list_direct(events, "write"))["session"], operation="write", status=200
    )[:-1]:
        write.update(status=409, code="not_serving", has_retry_after=False)


def answer_old_binding(events):
    # A single request may have overlapped the change of the epoch, and then its answer would be correct.
    for event in find_events(events, kind="guest", code="stale_epoch", operation="write")[::100]:
        event.update(status=200, operation="status", sequence=0)


def answer_after_delete(events):
    for delete in find_events(events, command="delete", status=204):
        for event in find_events(events, kind="guest", session=delete["session"], operation="status"):
            if event["start"] > delete["end"]:
                return event.update(status=200, sequence=0)


def lower_get_epoch(events):
    select_middle([it for it in find_events(events, command="get", status=200) if it["reply"]["epoch"] > 5])["reply"][
        "epoch"
    ] -= 3


def accept_old_epoch(events):
    select_middle([it for it in find_events(events, command="evict", status=202) if it["body"]["epoch"] > 5])["body"][
        "epoch"
    ] -= 3


def remove_faults(events):
    events[:] = [it for it in events if it["kind"] != "fault"]


def remove_rollback_requests(events):
    for event in find_events(events, command="resume"):
        event["body"] = {key: value for key, value in event["body"].items() if key != "allow_rollback"}


def rewind_after_rollback(events):
    for event in find_events(events, kind="guest", status=200):
        if event["lineage"]:
            event["sequence"] = int(event["operation"] == "write")


def omit_listed_session(events):
    lists = [
        it
        for it in find_events(events, kind="list", status=200)
        if len(it["sessions"]) > 5 and not it["query"]["state"]
    ]
    entries = [
        (it["sessions"], session)
        for it in lists
        for session in it["sessions"]
        if not it["query"]["host"] and session["state"] == "idle"
    ]
    sessions, session = select_middle(entries)
    sessions.remove(session)


def refuse_valid_bindings(events):
    for event in list_direct(events, "read")[::200]:
        event.update(status=409, code="not_serving", message="", has_retry_after=False)


def remove_evict_calls(events):
    events[:] = [it for it in events if it.get("command") != "evict"]


MUTATIONS = [
    (change_read_tag, "wrong_bytes"),
    (lower_read_sequence, "acknowledged_write_lost"),
    (refuse_applied_writes, "refused_write_applied"),
    (answer_old_binding, "old_binding_answered"),
    (answer_after_delete, "answered_after_delete"),
    (lower_get_epoch, "not_linearizable_state"),
    (accept_old_epoch, "old_epoch_accepted"),
    (remove_faults, "needless_unreachable"),
    (remove_faults, "needless_idle"),
    (remove_faults, "needless_host_expired"),
    (remove_rollback_requests, "unrequested_rollback"),
    (rewind_after_rollback, "rewound_past_saved"),
    (omit_listed_session, "list_omits_session"),
    (refuse_valid_bindings, "binding_does_not_serve"),
    (remove_evict_calls, "evicted_before_timeout"),
]


def count_violations(events):
    return collections.Counter(violation[0] for violation in check_events(events)[0])


original_events = read_events(sys.argv[1])
baseline, missed_count = count_violations(original_events), 0
for mutate, rule in MUTATIONS:
    mutated_events = copy.deepcopy(original_events)
    mutate(mutated_events)
    is_detected = count_violations(mutated_events)[rule] > baseline[rule]
    missed_count += not is_detected
    print(f"{'detected' if is_detected else 'MISSED  '} {mutate.__name__}: {rule}", flush=True)
sys.exit(bool(missed_count))
