#!/usr/bin/env python3
"""Checks a history of run_load.py. Usage: check_history.py DIRECTORY. Exits with 1 after a violation.

A lineage is the time between two rollbacks of a session, and is named by its rollback_count. An observation is any
reply that shows a session. README.md maps each rule to its promise.
"""

import bisect
import collections
import itertools
import json
import sys
from array import array
from pathlib import Path

SECTOR, TEMPLATE_TAG = 512, 1
INFINITY = float("inf")
MIN_ATTEMPT_COUNT = 5  # A fault kind must have an effect once in a run with this many attempts.
MAX_HISTORY_COUNT = 256  # If none of this many histories explains a lineage, that is a violation.
STATE_RANKS = {"resuming": 0, "active": 1, "evicting": 1, "unreachable": 2, "idle": 3, "dead": 3}
CRASH_FAULTS = {"crash_host", "crash_host_confirmed", "crash_host_empty_disk"}
SILENCING_FAULTS = CRASH_FAULTS | set(
    [
        "kill_agent",
        "terminate_agent",
        "stop_agent",
        "empty_disk_live_vms",
        "old_host_disk",
        "partition_host",
        "block_replies",
        "block_requests",
        "reset_host_links",
    ]
)
PARTIAL_FAULTS = {"partition_host_from_one", "partition_host_from_two", "delay_host_links", "slow_host_links"}
DAMAGE_FAULTS = {"damage_object", "damage_template", "corrupt_store_reads", "request_verification"}
# A restore from a backup resets host states, metadata and idle timeouts, and offers a rollback for every session.
RULES_WITHOUT_RESTORES = set(
    [
        "needless_host_expired",
        "needless_host_lost",
        "needless_idle",
        "needless_dead",
        "needless_unreachable",
        "needless_410",
        "needless_refusal",
        "wrong_idle_timeout_or_metadata",
        "not_linearizable_generation",
        "idle_timeout_not_applied",
        "evicted_before_timeout",
        "list_omits_session",
        "created_twice",
        "session_not_found",
    ]
)
ERROR_STATUSES = {
    "invalid_request": 400, "not_found": 404, "stale_epoch": 409, "not_serving": 409, "rollback_required": 409,
    "already_exists": 409, "invalid_state": 409, "session_dead": 410, "overloaded": 429, "no_capacity": 503,
    "unavailable": 503, "not_forwarded": 503, "create_interrupted": 503,
}  # fmt: skip


def is_success(event):
    return 200 <= event["status"] < 300


def is_refused(event):
    return 400 <= event["status"] < 500


class PrefixMaximum:
    """Finds, among the events that ended before a time, the one with the greatest key."""

    def __init__(self, events, key):
        events = sorted(events, key=lambda it: it["end"])
        self.times = [it["end"] for it in events]
        self.maxima = list(itertools.accumulate(events, lambda best, it: it if key(it) > key(best) else best))

    def find_before(self, time):
        index = bisect.bisect_left(self.times, time)
        return self.maxima[index - 1] if index else None


class Checker:
    def __init__(self, events):
        self.violations, self.counts = [], collections.Counter()
        self.events = collections.defaultdict(list)
        for event in sorted(events, key=lambda it: it.get("start", 0)):
            self.events[event["kind"]].append(event)
        self.settings, self.faults = self.events["settings"][0], self.events["fault"]
        self.heartbeat = min(2.5, self.settings["suspect"] / 4, self.settings["lease"] / 4)
        self.restores = [it for it in self.faults if it["fault"] == "restore_backup"]
        self.damage_start = min((it["start"] for it in self.faults if it["fault"] in DAMAGE_FAULTS), default=INFINITY)
        self.counts["faults"] = len(self.faults)

    def report(self, rule, session, *evidence):
        if not (self.restores and rule in RULES_WITHOUT_RESTORES):
            self.violations.append((rule, session, evidence))

    def list_faults(self, start, end, node=None, margin=0.0):
        """Return the faults that overlap an interval, each extended by margin. Faults of other hosts are omitted."""
        return [
            it for it in self.faults
            if it["start"] <= end and it["end"] + margin >= start and it["fault"] != "damage_cache"
            and (node is None or it["node"] == node or not it["node"].startswith("host"))
        ]  # fmt: skip

    def is_silence_explained(self, host, start, end, seconds):
        """Return whether faults kept host from the leader for about this many seconds, at a time from start to end."""
        intervals = [
            (it["start"], it["end"]) for it in self.faults if it["node"] == host and it["fault"] in SILENCING_FAULTS
        ]
        cluster_faults = [it for it in self.faults if it["node"].startswith("coordinator")]
        for partial in (it for it in self.faults if it["node"] == host and it["fault"] in PARTIAL_FAULTS):
            for other in cluster_faults:
                if (overlap := (max(partial["start"], other["start"]), min(partial["end"], other["end"])))[0] < overlap[
                    1
                ]:
                    intervals.append(overlap)
        merged = []
        for interval in sorted(intervals):
            if merged and interval[0] <= merged[-1][1] + 2 * self.heartbeat:
                merged[-1][1] = max(merged[-1][1], interval[1])
            else:
                merged.append(list(interval))
        return any(
            min(last, end) - first >= seconds - 2 * self.heartbeat - 0.5 and last + 3 + 4 * self.heartbeat >= start
            for first, last in merged
        )

    def check_all(self):
        for event in self.events["violation"]:
            self.report(event["rule"], event.get("session"), event["detail"])
        by_session = collections.defaultdict(list)
        for event in self.events["api"] + self.events["guest"]:
            by_session[event["session"]].append(event)
            self.counts[f"{event.get('command') or 'guest'}_{event['status']}"] += 1
            self.check_error_format(event)
        for event in self.events["list"]:
            for reply in event["sessions"]:
                by_session[reply["id"]].append(
                    dict(kind="listed", start=event["start"], end=event["end"], status=200, reply=reply)
                )
        self.drains = self.compute_drain_intervals()
        checkers = {it["session"]: SessionChecker(self, it, by_session[it["session"]]) for it in self.events["session"]}
        for checker in checkers.values():
            checker.check_all()
        self.check_lists(checkers)
        self.check_hosts()
        self.check_fault_effects()
        self.counts["sessions"] = sum(bool(it.observations) for it in checkers.values())

    def check_fault_effects(self):
        for kind in sorted({it["fault"] for it in self.events["attempt"]}):
            effects = [it["has_effect"] for it in self.events["attempt"] if it["fault"] == kind]
            self.counts[f"effective_{kind}"] = sum(effects)
            if len(effects) >= MIN_ATTEMPT_COUNT and not any(effects):
                self.report("fault_without_effect", None, f"{len(effects)} attempts of {kind}")

    def check_error_format(self, event):
        if event["status"] >= 300:
            lacks_header = event["status"] in (429, 503) and not event["has_retry_after"]
            if ERROR_STATUSES.get(event["code"]) != event["status"] or lacks_header:
                self.report("error_format", event["session"], event)

    def compute_drain_intervals(self):
        """Return, for each host, the intervals in which it may have been draining."""
        intervals = collections.defaultdict(list)
        for event in self.events["drain"]:
            if event["command"] == "drain" and not is_refused(event):
                ends = [
                    it["end"] for it in self.events["drain"]
                    if it["host"] == event["host"] and it["status"] == 202 and it["command"] == "undrain"
                    and it["body"]["generation"] > event["body"]["generation"]
                ]  # fmt: skip
                intervals[event["host"]].append((event["start"], min(ends, default=INFINITY)))
        return intervals

    def check_lists(self, checkers):
        for event in filter(is_success, self.events["list"]):
            query, ids = event["query"], [it["id"] for it in event["sessions"]]
            self.counts["lists"] += 1
            is_filtered = all(query[key] in ("", it[key]) for it in event["sessions"] for key in ("state", "host"))
            if (
                ids != sorted(set(ids))
                or len(ids) > query["limit"]
                or not is_filtered
                or any(it <= query["cursor"] for it in ids)
            ):
                self.report("list_malformed", None, event)
            for session_id, checker in checkers.items():
                if session_id in ids or session_id <= query["cursor"] or session_id > (event["next_cursor"] or "~"):
                    continue
                before, after = checker.find_before(event["start"]), checker.find_after(event["end"])
                if not before or not after or checker.is_removal_possible(event["end"], after):
                    continue
                before, after = before["reply"], after["reply"]
                is_unchanged = all(before[key] == after[key] for key in ("epoch", "state", "host"))
                may_have_changed = before["state"] in ("active", "evicting") and query["state"]
                matches = all(query[key] in ("", before[key]) for key in ("state", "host"))
                if (is_unchanged and matches and not may_have_changed) or not (
                    query["state"] or query["host"] or before["state"] == "resuming"
                ):
                    self.report("list_omits_session", session_id, query, event["start"], before, after)

    def check_hosts(self):
        seen = set()
        for name in sorted({host["id"] for event in self.events["hosts"] for host in event["hosts"] or []}):
            views = [
                {**event, "hosts": None, **host}
                for event in self.events["hosts"]
                for host in event["hosts"] or []
                if host["id"] == name
            ]
            for key in ("generation", "incarnation"):
                maxima = PrefixMaximum(views, lambda it: it[key])
                for view in views:
                    if (previous := maxima.find_before(view["start"])) and previous[key] > view[key]:
                        if any(it["start"] < view["end"] and view["start"] < it["end"] for it in self.restores):
                            continue  # Until the recovery has begun, the replicas list the backup's hosts.
                        self.report("host_list_not_linearizable", name, previous, view)
            previous_state = None
            for view in views:
                seconds = {"expired": self.settings["lease"], "lost": self.settings["lost"]}.get(view["state"])
                is_confirmed = any(
                    it["fault"] == "crash_host_confirmed"
                    for it in self.list_faults(view["start"], view["end"], name, 3)
                )
                if seconds and view["state"] != previous_state and not is_confirmed:
                    if not self.is_silence_explained(name, view["start"] - 10, view["end"], seconds):
                        self.report(
                            f"needless_host_{view['state']}",
                            name,
                            view,
                            self.list_faults(view["start"] - 20, view["end"], name),
                        )
                previous_state = view["state"]
                if view["vm_count"] > self.settings["max_vms"] and (name, view["incarnation"]) not in seen:
                    seen.add((name, view["incarnation"]))
                    self.report(
                        "host_over_capacity", name, view, self.list_faults(view["start"] - 20, view["end"], name)
                    )


class SessionChecker:
    def __init__(self, checker, spec, events):
        self.checker, self.spec, self.id, self.counts = checker, spec, spec["session"], checker.counts
        events.sort(key=lambda it: it["start"])
        events = self.remove_revival(events)
        self.calls = [it for it in events if it["kind"] == "api"]
        self.requests_with_aborts = [it for it in events if it["kind"] == "guest"]
        # An aborted write must never be applied, so the model does not know it.
        self.requests = [it for it in events if it["kind"] == "guest" and it.get("mode") != "aborted_write"]
        self.answers = [it for it in self.requests if it["status"] == 200]
        self.observations = [it for it in events if "reply" in it]
        self.starts = [it["start"] for it in self.observations]
        # A restore raises rollback_count by more than 2^32, so lineages are numbered by rank.
        counts = {0, *(it["reply"]["rollback_count"] for it in self.observations)}
        self.lineages = (
            {count: rank for rank, count in enumerate(sorted(counts))} if checker.restores else range(max(counts) + 1)
        )
        self.latest = PrefixMaximum(self.observations, lambda it: (*self.get_rank(it), it["start"]))

    def remove_revival(self, events):
        """Report a deleted session that a restore has revived, and return the events before that restore."""
        deleted_at = min(
            (it["end"] for it in events if it["status"] == 204 or it.get("reply", {}).get("dead_reason") == "deleted"),
            default=INFINITY,
        )
        restore_start = min((it["start"] for it in self.checker.restores if it["start"] > deleted_at), default=INFINITY)
        revivals = [
            it
            for it in events
            if it["start"] > restore_start and "reply" in it and it["reply"]["dead_reason"] != "deleted"
        ]
        if revivals:
            self.report("restore_revived_deleted_session", revivals[0])
        # A delete can take effect before the restore, and end after it.
        return [it for it in events if it["start" if it.get("command") == "delete" else "end"] < restore_start]

    @staticmethod
    def get_rank(event):
        return event["reply"]["epoch"], STATE_RANKS[event["reply"]["state"]]

    def report(self, rule, *evidence):
        self.checker.report(rule, self.id, *evidence)

    def find_before(self, time):
        return self.latest.find_before(time)

    def find_after(self, time):
        index = bisect.bisect_right(self.starts, time)
        return self.observations[index] if index < len(self.starts) else None

    def list_calls(self, command):
        """Return the calls that may have been applied."""
        return [it for it in self.calls if it["command"] == command and not is_refused(it)]

    def is_removal_possible(self, time, observation):
        """Return whether the deleted record may have been removed by time, and added again before observation.

        Only a fault leaves the VM or the object for which the leader adds the record again.
        """
        delete_start = min((it["start"] for it in self.list_calls("delete")), default=INFINITY)
        return (
            observation["reply"]["dead_reason"] == "deleted"
            and time >= delete_start + self.checker.settings["retention"]
            and bool(self.checker.list_faults(delete_start, observation["end"]))
        )

    def check_all(self):
        self.counts["observations"] += len(self.observations)
        self.check_observations()
        self.check_calls()
        self.check_bindings()
        self.check_losses()
        self.check_evictions()
        self.check_idle_deadlines()
        self.check_pinned_resumes()
        self.check_progress()
        self.check_data()
        self.check_consents()
        self.check_transition_log()

    def check_observations(self):
        def get_snapshot_rank(event):
            reply = event["reply"]
            return (
                (INFINITY,)
                if reply["dead_reason"] == "deleted"
                else tuple(map(int, (reply["snapshot"] or "0").split("-")))
            )

        keys = {
            "state": self.get_rank,
            "rollback_count": lambda it: it["reply"]["rollback_count"],
            "snapshot": get_snapshot_rank,
            "generation": lambda it: (
                INFINITY if it["reply"]["dead_reason"] == "deleted" else it["reply"]["idle_timeout_generation"]
            ),
        }
        for name, key in keys.items():
            maxima = PrefixMaximum(self.observations, key)
            for event in self.observations:
                if (previous := maxima.find_before(event["start"])) and key(previous) > key(event):
                    self.report(f"not_linearizable_{name}", previous, event)
        rollbacks, deletes = (
            [it for it in self.list_calls("resume") if it["body"].get("allow_rollback")],
            self.list_calls("delete"),
        )
        updates, evictions = (
            self.list_calls("idle-timeout"),
            [it for it in self.list_calls("evict") if it["status"] == 202],
        )
        evicted = PrefixMaximum(evictions, lambda it: it["body"]["epoch"])
        values, hosts, seen = {}, {}, set()
        for event in self.observations:
            reply = event["reply"]
            if (
                reply["state"] == "active"
                and (call := evicted.find_before(event["start"]))
                and call["body"]["epoch"] >= reply["epoch"]
            ):
                self.report("active_after_evict", call, event)
            if (key := json.dumps(reply)) in seen:
                continue
            seen.add(key)
            if reply["has_binding"] != (reply["state"] == "active") or (
                reply["state"] == "idle" and not reply["snapshot"]
            ):
                self.report("inconsistent_session", event)
            if reply["integrity"] not in (None, "intact") and event["end"] < self.checker.damage_start:
                self.report("needless_damage", event)
            if not self.checker.restores and reply["rollback_count"] > len(
                {it["body"].get("epoch") for it in rollbacks if it["start"] < event["end"]}
            ):
                self.report("unrequested_rollback", event)
            if reply["has_binding"] and hosts.setdefault(reply["epoch"], reply["host"]) != reply["host"]:
                self.report("epoch_with_two_hosts", event)
            if reply["dead_reason"] == "deleted":
                if reply["metadata"] or not any(it["start"] < event["end"] for it in deletes):
                    self.report("unrequested_delete_or_metadata", event)
                continue
            value, generation = reply["idle_timeout_seconds"], reply["idle_timeout_generation"]
            is_requested = generation == 0 or any(
                it["body"].get("seconds") == value and it["body"].get("generation", generation - 1) == generation - 1
                for it in updates
            )
            if (
                values.setdefault(generation, value) != value
                or not is_requested
                or reply["metadata"] != {"owner": self.id}
            ):
                self.report("wrong_idle_timeout_or_metadata", event)

    def check_calls(self):
        deleted_at = min((it["end"] for it in self.calls if it["status"] == 204), default=INFINITY)
        delete_start = min((it["start"] for it in self.list_calls("delete")), default=INFINITY)
        created = [it for it in self.calls if it["status"] == 201]
        if len({it["reply"]["epoch"] for it in created}) > 1:
            self.report("created_twice", *created)
        for event in self.calls:
            command, body, reply = event["command"], event["body"] or {}, event.get("reply")
            before, after = self.find_before(event["start"]), self.find_after(event["end"])
            if event["status"] == 201 and reply["state"] != "active":
                self.report("created_not_active", event)
            if command == "resume" and reply and reply["state"] != "active":
                self.report("resumed_not_active", event)
            if command == "evict" and reply and reply["state"] == "active" and reply["epoch"] == body["epoch"]:
                self.report("evict_not_applied", event)
            if event["start"] > deleted_at and is_success(event) and command not in ("get", "delete"):
                self.report("accepted_after_delete", event)
            was_active = before and (before["reply"]["state"] != "resuming" or before["reply"]["snapshot"])
            if (
                event["status"] == 404
                and was_active
                and event["end"] < delete_start + self.checker.settings["retention"]
            ):
                self.report("session_not_found", event, before)
            if (
                event["status"] == 410
                and event["end"] < self.checker.damage_start
                and after
                and after["reply"]["state"] != "dead"
                and after["reply"]["snapshot"]
                and before
                and before["reply"]["snapshot"]
            ):
                self.report("needless_410", event, after)
            if "epoch" in body and before and is_success(event) and before["reply"]["epoch"] > body["epoch"]:
                is_repeat = (
                    body.get("allow_rollback") and before["reply"]["rollback_count"] <= reply["rollback_count"] > 0
                )
                if not is_repeat and not (command == "delete" and before["reply"]["dead_reason"] == "deleted"):
                    self.report("old_epoch_accepted", event, before)
            if before and after and before["reply"]["epoch"] == after["reply"]["epoch"]:
                if event.get("code") == "stale_epoch" and body.get("epoch") == before["reply"]["epoch"]:
                    self.report("current_epoch_refused", event, before, after)
                if (
                    event.get("code") in ("rollback_required", "invalid_state")
                    and before["reply"]["state"] != "resuming"
                ):
                    if (
                        command == "checkpoint"
                        and "object is put back" in event["message"]
                        and event["end"] > self.checker.damage_start
                    ):
                        continue
                    if (
                        after["reply"]["state"] in ("active", "evicting", "idle")
                        and not after["reply"]["rollback_required"]
                    ):
                        self.report("needless_refusal", event, before, after)
            if command == "idle-timeout" and reply and "generation" in body and reply["dead_reason"] != "deleted":
                generation = reply["idle_timeout_generation"]
                if generation <= body["generation"] or (
                    generation == body["generation"] + 1 and reply["idle_timeout_seconds"] != body.get("seconds")
                ):
                    self.report("idle_timeout_not_applied", event)
        for event in self.answers:
            if event["start"] > deleted_at:
                self.report("answered_after_delete", event)

    def check_bindings(self):
        def get_fence(event):
            """Return the lowest epoch that may answer after event."""
            if event["kind"] == "guest":
                return event["epoch"]
            reply = event["reply"]
            if reply["state"] in ("idle", "unreachable", "dead") and reply["dead_reason"] != "deleted":
                return reply["epoch"] + 1
            return reply["epoch"] if event.get("command") == "resume" or reply["state"] == "resuming" else 0

        direct = [it for it in self.answers if it["epoch"]]
        fences = PrefixMaximum(direct + self.observations, get_fence)
        for event in direct:
            if (fence := fences.find_before(event["start"])) and get_fence(fence) > event["epoch"]:
                self.report("old_binding_answered", event, fence)
        seen = set()
        for event in self.requests:
            after = self.find_after(event["end"])
            if (
                event["status"] in (200, 429)
                or event.get("is_abandoned")
                or not event["epoch"]
                or not after
                or event["epoch"] in seen
            ):
                continue
            if after["reply"]["state"] == "active" and after["reply"]["epoch"] == event["epoch"]:
                faults = self.checker.list_faults(
                    event["start"], event["end"], event["node"], 2 + 2 * self.checker.heartbeat
                )
                faults += [
                    it
                    for it in self.checker.list_faults(
                        event["start"], event["end"], event["node"], self.checker.settings["lease"] + 2
                    )
                    if it["fault"] in CRASH_FAULTS
                ]
                # Only a fault that outlasts the lease can stop a VM from outside its host.
                faults = [
                    it for it in faults
                    if not (it["node"].startswith("coordinator") or it["fault"] in PARTIAL_FAULTS)
 or it["fault"] in ("kill_all_coordinators", "stop_two_coordinators")
                    if it["fault"] not in ("kill_vm", "stop_vm") or it.get("session") == self.id
                ]  # fmt: skip
                is_slow = event["status"] == 0 and event["end"] - event["start"] < 3 and "Timeout" in event["message"]
                if (
                    not faults
                    and not is_slow
                    and not self.checker.is_silence_explained(
                        event["node"], event["start"], event["end"], self.checker.settings["lease"] - 2
                    )
                ):
                    seen.add(event["epoch"])
                    self.report(
                        "binding_does_not_serve",
                        event,
                        after,
                        self.checker.list_faults(event["start"] - 10, event["end"], event["node"]),
                    )

    def check_losses(self):
        checker, seen = self.checker, set()
        alive = PrefixMaximum([it for it in self.answers if it["epoch"]], lambda it: it["start"])
        hosts = PrefixMaximum(
            [it for it in self.observations if it["reply"]["state"] in ("active", "evicting")], self.get_rank
        )
        has_snapshot = False
        for event in self.observations:
            reply = event["reply"]
            has_snapshot |= bool(reply["snapshot"])
            is_loss = reply["rollback_required"] or reply["dead_reason"] not in (None, "deleted")
            if (
                reply["dead_reason"] in ("snapshot_corrupt", "host_lost")
                and reply["integrity"] == "corrupt"
                and event["end"] > checker.damage_start
            ):
                self.counts["corrupt_observations"] += 1
                continue
            if not is_loss or (key := (reply["epoch"], reply["state"], reply["host"])) in seen:
                continue
            seen.add(key)
            self.counts[f"loss_{reply['state']}"] += 1
            previous = self.find_before(event["start"])
            if reply["state"] == "dead" and (reply["snapshot"] or (previous and previous["reply"]["snapshot"])):
                self.report("saved_session_dead", event, previous)
            since = (alive.find_before(event["end"]) or self.observations[0])["start"] - 0.5
            last_holder = hosts.find_before(event["end"])
            is_current = last_holder and last_holder["reply"]["epoch"] == reply["epoch"]
            host = reply["host"] or (last_holder["reply"]["host"] if is_current else None)
            faults = checker.list_faults(since, event["end"], host)
            is_explained = any(
                it["fault"] in CRASH_FAULTS or (it["fault"] == "kill_vm" and it.get("session") == self.id)
                for it in faults
            )
            if reply["host"] and not is_explained:
                seconds = checker.settings["lease" if reply["state"] == "unreachable" else "lost"]
                is_explained = checker.is_silence_explained(reply["host"], since, event["end"], seconds)
            if not is_explained and not self.is_adopted(event):
                self.report(
                    f"needless_{reply['state']}", event, checker.list_faults(event["end"] - 25, event["end"], host)
                )

    def is_adopted(self, event):
        """A restore saves each adopted VM, and requires a rollback until the session is active again."""
        restore_ends = [it["end"] for it in self.checker.restores if it["start"] < event["end"]]
        if not (restore_ends and event["reply"]["state"] == "evicting" and event["reply"]["rollback_required"]):
            return False
        return not any(
            it["reply"]["state"] == "active" and max(restore_ends) < it["start"] and it["end"] < event["start"]
            for it in self.observations
        )

    def check_evictions(self):
        """An active session that turns idle in the same epoch needs an evict, a drain or an expired idle timeout."""
        first_active, seen = {}, set()
        for event in self.observations:
            reply, epoch = event["reply"], event["reply"]["epoch"]
            if reply["state"] == "active":
                first_active.setdefault(epoch, event)
            if reply["state"] != "idle" or reply["rollback_required"] or epoch not in first_active or epoch in seen:
                continue
            seen.add(epoch)
            self.counts["evictions"] += 1
            active = first_active[epoch]
            drains = self.checker.drains[active["reply"]["host"]]
            if (
                any(it["body"]["epoch"] == epoch for it in self.list_calls("evict"))
                or event["end"] > self.checker.end_of_load
            ):
                continue
            if any(start <= event["end"] and end >= active["start"] for start, end in drains):
                continue
            self.counts["idle_evictions"] += 1
            activity = [it["start"] for it in self.answers if it["epoch"] == epoch]
            activity += [
                it["start"]
                for it in self.calls
                if it["command"] == "resume" and it.get("reply", {}).get("epoch") == epoch
            ]
            last_activity = max(activity, default=0)
            previous = self.find_before(last_activity) or active
            generations = range(previous["reply"]["idle_timeout_generation"], reply["idle_timeout_generation"] + 1)
            values = {
                it["reply"]["idle_timeout_generation"]: it["reply"]["idle_timeout_seconds"]
                for it in self.observations
                if not it["reply"]["dead_reason"]
            }
            timeout = min(values.get(it, 1) or self.checker.settings["idle"] for it in generations or [-1])
            if event["end"] - last_activity < timeout:
                self.report("evicted_before_timeout", event, f"last activity at {last_activity}, timeout {timeout}")

    def check_idle_deadlines(self):
        """Without a recent fault, a session leaves `active` within 3 s of its idle timeout."""
        activity = self.requests_with_aborts + [
            it for it in self.calls if it["command"] in ("create", "resume", "idle-timeout")
        ]
        activity.sort(key=lambda it: it["start"])
        starts, ends = [it["start"] for it in activity], list(itertools.accumulate((it["end"] for it in activity), max))
        for event in self.observations:
            reply, index = event["reply"], bisect.bisect_left(starts, event["end"])
            if reply["state"] == "active" and index:
                timeout = reply["idle_timeout_seconds"] or self.checker.settings["idle"]
                if event["start"] - ends[index - 1] > timeout + 3 and event["end"] < self.checker.end_of_load:
                    since = event["start"] - timeout - 3
                    if not self.checker.list_faults(
                        since, event["end"], reply["host"], self.checker.settings["lease"] + 5
                    ):
                        return self.report("not_evicted_in_time", event, f"last activity at {ends[index - 1]}")

    def check_pinned_resumes(self):
        """A resume of an idle session that no other resume can have preceded honors its host."""
        resumes = self.list_calls("resume") + [it for it in self.requests_with_aborts if not it["epoch"]]
        for event in (it for it in resumes if it["status"] == 200 and "host" in it.get("body", {})):
            before = self.find_before(event["start"])
            if before and before["reply"]["state"] == "idle" and not before["reply"]["host"]:
                others = [
                    it
                    for it in resumes
                    if it["start"] < event["end"] and it["end"] + 20 * (it["status"] in (0, 503)) > before["start"]
                ]
                self.counts["pinned_resumes"] += others == [event]
                if others == [event] and event["reply"]["host"] != event["body"]["host"]:
                    self.report("pinned_host_ignored", event, before)

    def check_progress(self):
        """Without a recent fault, no request times out and no session stays unsettled."""
        checker, first_seen, seen = self.checker, {}, set()
        for event in self.calls + [it for it in self.requests if not it["epoch"]]:
            if event["status"] in (0, 503) and event["code"] != "no_capacity" and not event.get("is_abandoned"):
                if not checker.list_faults(event["start"], event["end"], None, 5) and not self.find_recent_crash(event):
                    before, after = self.find_before(event["start"]), self.find_after(event["end"])
                    is_race = (
                        not before
                        or not after
                        or self.get_rank(before) != self.get_rank(after)
                        or after["reply"]["state"] != "active"
                    )
                    if event["status"] == 0 or not is_race:
                        self.report("failure_without_fault", event, before, after)
                    self.counts["races_with_503"] += 1
        for event in self.observations:
            reply = event["reply"]
            if reply["state"] in ("resuming", "evicting", "unreachable"):
                first = first_seen.setdefault(key := (reply["epoch"], reply["state"]), event)
                faults = checker.list_faults(0, event["start"], reply["host"])
                quiet_since = max(
                    [first["end"]]
                    + [it["end"] + checker.settings["lost"] * (it["fault"] in CRASH_FAULTS) for it in faults]
                )
                self.counts["max_unsettled_seconds"] = max(
                    self.counts["max_unsettled_seconds"], round(event["start"] - quiet_since)
                )
                if event["start"] - quiet_since > 30 + 10 * (checker.settings["store"] == "slow") and key not in seen:
                    seen.add(key)
                    self.report("not_settled_in_time", first, event)

    def check_transition_log(self):
        """GET history has every state that a client saw since its oldest row. Replica restarts can drop rows."""
        if any(it["node"].startswith("coordinator") for it in self.checker.faults):
            return
        for log in (it for it in self.checker.events["history"] if it["session"] == self.id and it["events"]):
            rows = {(it["epoch"], it["state"], it["rollback_required"]) for it in log["events"]}
            for event in self.observations:
                key = tuple(event["reply"][name] for name in ("epoch", "state", "rollback_required"))
                if key[0] > log["events"][0]["epoch"] and event["end"] < log["start"] - 1 and key not in rows:
                    rows.add(key)
                    self.report("history_lacks_transition", event)
            self.counts["history_rows"] += len(log["events"])

    def find_recent_crash(self, event):
        faults = self.checker.list_faults(event["start"], event["end"], None, self.checker.settings["lease"] + 2)
        return any(it["fault"] in CRASH_FAULTS for it in faults)

    def assign_lineages(self):
        """Return the answers of each lineage, and the writes that may have been applied to it without an answer."""
        answers, unknown_writes = collections.defaultdict(list), collections.defaultdict(list)
        last, ranks = len(self.lineages) - 1, self.lineages
        for event in self.requests:
            if event["lineage"] is not None:
                lineages = [ranks[event["lineage"]]]
            else:
                before, after = (
                    self.find_before(event["start"]),
                    self.find_after(event["end"]) if event["status"] else None,
                )
                lineages = range(
                    ranks[before["reply"]["rollback_count"]] if before else 0,
                    (ranks[after["reply"]["rollback_count"]] if after else last) + 1,
                )
            if event["status"] == 200 and len(lineages) == 1:
                answers[lineages[0]].append(event)
            elif (
                event["operation"] == "write"
                and not is_refused(event)
                and "ConnectionRefused" not in event.get("message", "")
            ):
                for lineage in lineages:
                    unknown_writes[lineage].append(event)
        return answers, unknown_writes, last

    def compute_saved_floor(self, lineage, answers):
        """Return the highest write_sequence of lineage that the coordinators reported as saved, with the evidence."""
        maxima, floor, snapshot_times = PrefixMaximum(answers, lambda it: it["sequence"]), (0, None), {}
        for event in self.observations:
            reply = event["reply"]
            if self.lineages[reply["rollback_count"]] != lineage:
                continue
            is_clean = reply["state"] == "idle" and not reply["rollback_required"]
            time = event["start"] if is_clean or event.get("command") == "checkpoint" else 0
            if reply["snapshot"]:
                # The capture of a snapshot begins after its parent is recorded.
                snapshot_times[reply["snapshot"]] = event
                older = [it for name, it in snapshot_times.items() if name != reply["snapshot"]]
                if len(older) >= 2 and older[-2]["end"] < older[-1]["start"] and older[-1]["end"] < event["start"]:
                    if (
                        len(ordered := sorted(snapshot_times, key=lambda it: tuple(map(int, it.split("-")))))
                        and ordered[-3:] == list(snapshot_times)[-3:]
                        and ordered[-1] == reply["snapshot"]
                    ):
                        time = max(time, older[-2]["start"])
            if (answer := maxima.find_before(time)) and answer["sequence"] > floor[0]:
                floor = (answer["sequence"], event)
        return floor

    def check_data(self):
        answers, unknown_writes, last = self.assign_lineages()
        # history[n] is the write with write_sequence n + 1, or the list of its candidates if it had no answer.
        # Such a write hides where a rollback forked, so `histories` yields each one that explains the lineages so far.
        histories, floor, previous_events = [[]], (0, None), []
        for lineage in range(last + 1):
            events, unknown = answers[lineage], unknown_writes[lineage]
            if not events:
                histories = [[unknown] * len(unknown)] if lineage == 0 else histories
                continue
            maxima = PrefixMaximum(events, lambda it: it["sequence"])
            for event in events:
                previous = maxima.find_before(event["start"])
                if previous and previous["sequence"] > event["sequence"] - (event["operation"] == "write"):
                    self.report("acknowledged_write_lost", previous, event)
            first = min(it["sequence"] - (it["operation"] == "write") for it in events) if lineage else 0
            first_end = min(it["end"] for it in events)
            if lineage:
                self.counts["rollbacks"] += 1
                if first < floor[0]:
                    self.report(
                        "rewound_past_saved", f"lineage {lineage} starts at {first}, saved {floor[0]}", floor[1]
                    )
                self.check_restored_writes(previous_events, events, first)
            previous_events = events
            early_count = sum(it["start"] < first_end for it in unknown)
            min_fork = max(first - min(early_count, 6), min(first, floor[0]))
            violations, histories, read_count = self.select_histories(
                self.replay_forks(histories, (min_fork, first), events, unknown)
            )
            self.counts["verified_reads"] += read_count
            self.counts["acknowledged_writes"] += sum(it["operation"] == "write" for it in events)
            for violation in violations[:2]:
                self.report(*violation)
            floor = max(
                (max(0, first - early_count), None), self.compute_saved_floor(lineage, events), key=lambda it: it[0]
            )

    def replay_forks(self, histories, fork_bounds, events, unknown):
        """Yield the result of replay_lineage for each distinct prefix whose length is within fork_bounds."""
        seen_prefixes = set()
        for history in itertools.islice(histories, MAX_HISTORY_COUNT):
            min_fork, max_fork = (min(it, len(history)) for it in fork_bounds)
            for fork in range(max_fork, min_fork - 1, -1):
                if (key := tuple(map(id, history[:fork]))) not in seen_prefixes:
                    seen_prefixes.add(key)
                    yield self.replay_lineage(history[:fork], events, unknown)

    @staticmethod
    def select_histories(replays):
        """Return the violations and the read count of the best replay, with its history and the other valid ones."""
        best = None
        for violations, history, read_count in replays:
            if not violations:
                return [], itertools.chain([history], (it[1] for it in replays if not it[0])), read_count
            if not best or len(violations) < len(best[0]):
                best = violations, [history], read_count
        return best

    def check_restored_writes(self, previous_events, events, first_sequence):
        """If restores are the only faults, every VM survives, and a rollback loses no acknowledged write."""
        if previous_events and len(self.checker.restores) == len(self.checker.faults):
            last = max(previous_events, key=lambda it: it["sequence"])
            if first_sequence < last["sequence"]:
                self.report("restore_lost_write", last, events[0])

    def check_consents(self):
        """A rollback needs a request for a current epoch, first sent after the last answer of the ended lineage."""
        consents = [it for it in self.list_calls("resume") if it["body"].get("allow_rollback")]
        for lineage in {it["lineage"] for it in self.answers} - {None}:
            last = max((it for it in self.answers if it["lineage"] == lineage), key=lambda it: it["start"])
            successor = min(
                (it for it in self.observations if it["reply"]["rollback_count"] == lineage + 1),
                key=lambda it: it["end"],
                default=None,
            )
            if successor and not self.checker.restores:
                candidates = [
                    it for it in consents if it["body"]["epoch"] >= last["epoch"] and it["start"] < successor["end"]
                ]
                if not candidates:
                    self.report("rollback_with_old_epoch", last, successor)
                elif all(it.get("first_start", it["start"]) < last["start"] for it in candidates):
                    self.report("rollback_with_earlier_consent", last, candidates[-1], successor)

    def replay_lineage(self, prefix, events, unknown):
        violations, history = [], prefix + [unknown] * (max(it["sequence"] for it in events) - len(prefix))
        reads = collections.defaultdict(list)
        for event in events:
            if event["operation"] == "write":
                if history[event["sequence"] - 1] is not unknown:
                    violations.append(("write_sequence_repeated", event))
                history[event["sequence"] - 1] = event
            elif event["operation"] == "read":
                reads[event["sequence"]].append(event)
        gaps = [index for index in range(len(prefix), len(history)) if history[index] is unknown]
        if len(gaps) > len(unknown):
            violations.append(
                (
                    "refused_write_applied",
                    f"write_sequence {[it + 1 for it in gaps][:20]} for {len(unknown)} unknown writes",
                )
            )
        history += [unknown] * max(0, len(unknown) - len(gaps))
        sector_count, template_count = (
            self.spec["size"] // SECTOR,
            self.spec["has_template"] * self.checker.settings["template_bytes"] // SECTOR,
        )
        initial = array("i", [TEMPLATE_TAG]) * template_count + array("i", [0]) * (sector_count - template_count)
        tags = {device: initial[:] for device in ("memory", "disk")}
        versions = {device: array("i", [0]) * sector_count for device in tags}
        open_gaps, read_count = [], 0
        for sequence, write in enumerate([None] + history):
            if isinstance(write, list):
                open_gaps.append((sequence, write))
            elif write:
                first, count = write["offset"] // SECTOR, write["length"] // SECTOR
                tags[write["device"]][first : first + count] = array("i", [write["tag"]]) * count
                versions[write["device"]][first : first + count] = array("i", [sequence]) * count
            for read in reads.get(sequence, ()):
                read_count += 1
                if error := self.compare_read(read, tags[read["device"]], versions[read["device"]], open_gaps):
                    violations.append(("wrong_bytes", error, {**read, "runs": len(read["runs"])}))
        return violations, history, read_count

    @staticmethod
    def compare_read(read, tags, versions, gaps):
        position = read["offset"] // SECTOR
        for tag, count in read["runs"]:
            if tags[position : position + count] != array("i", [tag]) * count:
                candidates = {
                    (it["offset"] // SECTOR, (it["offset"] + it["length"]) // SECTOR, id(writes)): sequence
                    for sequence, writes in gaps for it in writes
                    if it["tag"] == tag and it["device"] == read["device"] and it["start"] < read["end"]
                }  # fmt: skip
                for sector in range(position, position + count):
                    if tags[sector] != tag and not any(
                        a <= sector < b and it > versions[sector] for (a, b, _), it in candidates.items()
                    ):
                        return f"sector {sector} has tag {tag}, expected {tags[sector]} of write {versions[sector]}"
            position += count
        return None


def read_events(directory):
    return [
        json.loads(line) for path in sorted(Path(directory).glob("*.jsonl")) for line in path.read_text().splitlines()
    ]


def check_events(events):
    checker = Checker(events)
    checker.end_of_load = min((it["start"] for it in events if it["kind"] == "end_of_load"), default=0)
    checker.check_all()
    return checker.violations, checker.counts


def check_directory(directory):
    return check_events(read_events(directory))


def print_report(violations, counts, example_count=2):
    print("counts:", dict(sorted(counts.items())))
    for rule, count in collections.Counter(it[0] for it in violations).items():
        print(f"VIOLATION {rule}: {count}")
        for _, session, evidence in [it for it in violations if it[0] == rule][:example_count]:
            print(f"  session {session}")
            for item in evidence:
                print("   ", json.dumps(item, separators=(",", ":")).replace('"', "")[:900])


if __name__ == "__main__":
    result = check_directory(sys.argv[1])
    print_report(*result, int(sys.argv[2]) if len(sys.argv) > 2 else 2)
    sys.exit(bool(result[0]))
