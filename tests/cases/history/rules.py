"""What the checkers of run_families.py and run_guests.py share: the causes of a loss, and the bound on its size."""

import collections
import time
from typing import Self

from record import Event

# A checkpoint's report and the client's own delays add to `max_unsaved_age`.
AGE_MARGIN_SECONDS = 2
# After a fault, retries delay checkpoints for this long.
BACKOFF_SECONDS = 5
DRAINS = ("drain_host", "roll_fleet")


class Checker:
    """Calls the method `check_KIND` for each event, in the order of their ends."""

    def __init__(self, events: list[Event]) -> None:
        self.events, self.settings = events, events[0]
        self.faults = [it for it in events if it["kind"] == "fault"]
        self.migrations: dict[str, list[Event]] = collections.defaultdict(list)
        for event in events:
            if event["kind"] == "migration":
                self.migrations[event["session"]].append(event)
        self.violations: list[tuple[str, Event]] = []
        self.evaluated_events: dict[str, list[Event]] = collections.defaultdict(list)  # By rule.
        self.counts: collections.Counter[str] = collections.Counter()
        self.max_ages: dict[str, float] = {}

    def check_events(self) -> Self:
        for event in self.events:
            if check := getattr(self, f"check_{event['kind']}", None):
                check(event)
        return self

    def require(self, condition: object, rule: str, event: Event) -> bool:
        self.evaluated_events[rule].append(event)
        if not condition:
            self.violations.append((rule, event))
        return bool(condition)

    def check_violation(self, event: Event) -> None:
        self.require(False, event["rule"], event)

    def check_fault(self, event: Event) -> None:
        self.counts["faults"] += 1
        self.counts.update(f"faults_of_{target.partition('=')[0]}" for target in event["targets"])

    def check_migration(self, event: Event) -> None:
        self.counts["migrations" if event["status"] == 200 else "failed_migrations"] += 1

    def list_causes(self, session: str, verified_at: float, now: float) -> list[Event]:
        """Return the faults between verified_at and now after which session may need a rollback."""
        faults = (it for it in self.faults if it["start"] < now and it["end"] > verified_at)
        return [it for it in faults if session in it["exposed"] or it["loses_witness"]]

    def check_unsaved_age(self, event: Event, session: str, written_at: float, now: float, rule: str) -> None:
        """Check a write that is unsaved at `now`. Only the time since the last fault but a drain counts."""
        faults = (it for it in self.faults if it["start"] < now and it["name"] not in DRAINS)
        since = max([written_at, *(it["end"] + BACKOFF_SECONDS for it in faults)])
        if since < now:
            migrations = (it for it in self.migrations[session] if it["start"] < now and it["end"] > since)
            # The duration of one migration can add to the bound.
            extension = max((it["end"] - it["start"] for it in migrations), default=0)
            self.require(now - since <= self.settings["max_unsaved_age"] + extension + AGE_MARGIN_SECONDS, rule, event)
            key = f"{rule}_with_migration" if extension else rule
            self.max_ages[key] = max(self.max_ages.get(key, 0), round(now - since, 1))


def report_results(checker: Checker) -> bool:
    """Print the counts and the first violations of each rule, and return whether there is none."""
    print(f"counts: {dict(sorted(checker.counts.items()))}\nmaximum unsaved ages: {checker.max_ages}")
    print(f"evaluations: { {rule: len(events) for rule, events in sorted(checker.evaluated_events.items())} }")
    violation_counts: collections.Counter[str] = collections.Counter()
    for rule, event in checker.violations:
        violation_counts[rule] += 1
        if violation_counts[rule] <= 3:
            fields = {key: value for key, value in event.items() if key not in ("contents", "key")}
            print(f"{time.strftime('%T', time.localtime(event['end']))} {rule}: {str(fields)[:700]}")
    print(f"violations: {dict(violation_counts)}")
    return not violation_counts
