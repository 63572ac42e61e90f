#!/usr/bin/env python3
"""check_history.py must accept correct records, and reject records that differ from them in one answer.

Steps: check small records of a write that overlaps a rollback, of a delete that overlaps a restore, of faults
that miss, and of a list that omits a session.
Expected: each record breaks exactly the listed rules. The case starts no cluster.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case
from history.check_history import SECTOR, check_events

RULES = {"wrong_bytes", "unrequested_delete_or_metadata", "fault_without_effect", "list_omits_session"}
HEADER = [
    dict(kind="settings", suspect=3, lease=8, lost=14, idle=300, retention=43200, store="fast", template_bytes=0),
    dict(kind="session", session="s", size=4 * SECTOR, has_template=False),
]


def create_call(command, start, end, status=200, **fields):
    return dict(kind="api", session="s", command=command, body={}, start=start, end=end, status=status, **fields)


def create_observation(time, lineage, command="get", **changes):
    reply = dict(
        id="s", state="active", epoch=lineage + 1, host="host-1", rollback_required=False, rollback_count=lineage,
        dead_reason=None, idle_timeout_seconds=None, idle_timeout_generation=0, metadata={"owner": "s"},
        snapshot="1-1-1", integrity="intact", has_binding=True,
    )  # fmt: skip
    return create_call(command, time, time + 0.1, reply=reply | changes)


def create_request(time, lineage, sequence, sector, **fields):
    epoch = None if lineage is None else lineage + 1
    return dict(
        kind="guest", session="s", epoch=epoch, lineage=lineage, node="host-1", start=time, end=time + 0.1, status=200,
        device="disk", offset=sector * SECTOR, length=SECTOR, sequence=sequence, **fields,
    )  # fmt: skip


def create_rollback_record(reads, is_saved=False, has_proxied_write=True):
    """Tags 11 and 12 are written to sectors 0 and 1. A proxied write of tag 13 to sector 2 overlaps the first rollback.

    Only the reads after the second rollback, a list of (sector, tag), show which write has write_sequence 2.
    """
    return [
        create_observation(1, 0),
        create_request(2, 0, 1, 0, operation="write", tag=11),
        create_request(3, 0, 2, 1, operation="write", tag=12),
        create_observation(4, 0, "checkpoint" if is_saved else "get"),
        *[create_request(5, None, 2, 2, operation="write", tag=13)] * has_proxied_write,
        create_observation(6, 1),
        create_request(7, 1, 2, 0, operation="read", runs=[[11, 1]]),
        create_observation(8, 2),
        *(create_request(9, 2, 2, sector, operation="read", runs=[[tag, 1]]) for sector, tag in reads),
    ]


def create_restore_record(delete_start, delete_status=0, **changes):
    """A GET shows the session as deleted at time 3. The restore begins at time 4, and the DELETE ends at time 5."""
    changes = dict(state="dead", dead_reason="deleted", metadata={}, has_binding=False) | changes
    return [
        create_call("delete", delete_start, 5, delete_status, code="stale_epoch", has_retry_after=False),
        create_observation(3, 0, **changes),
        dict(kind="fault", fault="restore_backup", node="coordinators", start=4, end=6),
    ]


def create_list_record(list_time, delete_status=204, has_fault=True):
    """A DELETE starts at time 2. A list omits the session, which a GET shows after its objects were put back."""
    is_deleted = delete_status == 204
    changes = dict(state="dead", dead_reason="deleted", metadata={}, has_binding=False) if is_deleted else {}
    query = dict(state="", host="", cursor="", limit=10)
    return [
        create_observation(1, 0),
        create_call("delete", 2, 3, delete_status, code="stale_epoch", has_retry_after=False),
        dict(kind="list", query=query, sessions=[], next_cursor=None, start=list_time, end=list_time + 1, status=200),
        *[dict(kind="fault", fault="damage_object", node="store", start=1, end=list_time + 2)] * has_fault,
        create_observation(list_time + 3, 0, **changes),
    ]


def create_attempts(*effects):
    return [dict(kind="attempt", fault="kill_vm", has_effect=it) for it in effects]


RECORDS = {
    "write 2 was kept": (create_rollback_record([(1, 12), (2, 0)]), None),
    "write 2 was replaced": (create_rollback_record([(1, 0), (2, 13)]), None),
    "both writes are visible": (create_rollback_record([(1, 12), (2, 13)]), "wrong_bytes"),
    "write 1 was lost": (create_rollback_record([(0, 0)]), "wrong_bytes"),
    "nobody wrote the tag": (create_rollback_record([(2, 14)]), "wrong_bytes"),
    "saved write 2 was replaced": (create_rollback_record([(1, 0), (2, 13)], is_saved=True), "wrong_bytes"),
    "write 2 was lost": (create_rollback_record([(1, 0)], has_proxied_write=False), "wrong_bytes"),
    "the delete precedes the GET": (create_restore_record(2), None),
    "the delete follows the GET": (create_restore_record(3.5), "unrequested_delete_or_metadata"),
    "the delete was refused": (create_restore_record(2, 409), "unrequested_delete_or_metadata"),
    "the metadata remains": (create_restore_record(2, metadata={"owner": "s"}), "unrequested_delete_or_metadata"),
    "the record was removed and added again": (create_list_record(43210), None),
    "the retention has not ended": (create_list_record(43190), "list_omits_session"),
    "no fault adds the record again": (create_list_record(43210, has_fault=False), "list_omits_session"),
    "the omitted session is live": (create_list_record(43210, 409), "list_omits_session"),
    "one fault hits": (create_attempts(True, *[False] * 5), None),
    "every fault misses": (create_attempts(*[False] * 5), "fault_without_effect"),
}


def check_records():
    for name, (events, expected_rule) in RECORDS.items():
        rules = {violation[0] for violation in check_events(HEADER + events)[0]} & RULES
        check_equal(rules, {expected_rule} - {None}, f"rules that the record '{name}' breaks")
    return f"{len(RECORDS)} records"


run_case(check_records)
