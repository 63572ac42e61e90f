#!/usr/bin/env python3
"""After a fault that loses a witness, check_guests.py must excuse only the guests that the fault has affected.

Steps: check small records in which a request fails and a stream is cut 15 s after the loss of host-1 in a recovery.
Expected: both are violations, unless the session was on host-1 or migrating. The case starts no cluster.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "history"))
from harness import check_equal, run_case
from history.check_guests import GuestChecker

VIOLATIONS = ["needless_error", "needless_stream_cut"]


def create_record(exposed=(), restarted=(), migration_start=None):
    """The fault lasts from time 100 to 110. The session migrates for 2 s from migration_start, if that is set."""
    fault = dict(name="lose_host_in_recovery", targets=["random=host-1"], exposed=exposed, loses_witness=True)
    migration = dict(kind="migration", session="s", status=0, start=migration_start)
    return [
        dict(kind="settings", max_unsaved_age=30),
        *([dict(migration, end=migration_start + 2)] if migration_start else []),
        dict(kind="fault", start=100, end=110, restarted_host_sessions=restarted, **fault),
        dict(kind="input", session="s", error="timeout", start=125, end=126),
        dict(kind="stream_end", session="s", stream="command", error="reset", end=126),
    ]


RECORDS = {
    "bystander": (create_record(), VIOLATIONS),
    "VM on the lost host": (create_record(exposed=["s"]), []),
    "VM of the restarted agent": (create_record(restarted=["s"]), []),
    "migration during the fault": (create_record(migration_start=99), []),
    "migration before the fault": (create_record(migration_start=50), VIOLATIONS),
}


def check_records():
    for name, (events, expected_rules) in RECORDS.items():
        rules = [rule for rule, _ in GuestChecker(events).check_events().violations]
        check_equal(rules, expected_rules, f"rules that the record '{name}' breaks")
    return f"{len(RECORDS)} records"


run_case(check_records)
