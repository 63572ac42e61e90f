#!/usr/bin/env python3
"""Prints each phase's latencies and costs. A / B / C / D is p50 / p90 / p99 / maximum."""

import argparse
import collections
import math
import pathlib
import re
import statistics
import sys
from collections.abc import Iterable

from fleet_results import Machine, Record, Results

HOST_GAUGES = ("vms", "unsaved_age_ms", "overdue_vms", "pinned_kib", "bulk_window")
EVICTION_STEPS = (
    ("freeze", "Evict", "Frozen"),
    ("capture", "Frozen", "Captured"),
    ("upload", "Captured", "Uploaded"),
    ("pins", "Uploaded", "Protected"),
    ("record", "Protected", "Retire"),
    ("destroy", "Retire", "Destroyed"),
)


def compute_percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * share) - 1] if ordered else math.nan


def format_percentiles(values: Iterable[float], scale: float = 1000, digits: int = 0) -> str:
    ordered = sorted(values)
    percentiles = (compute_percentile(ordered, share) for share in (0.5, 0.9, 0.99, 1))
    return " / ".join(f"{value * scale:.{digits}f}" for value in percentiles)


def format_mean(values: Iterable[float], scale: float = 1000) -> str:
    return f"{statistics.fmean(list(values) or [math.nan]) * scale:.0f}"


def print_returns(results: Results, start: float, end: float, network_names: list[str]) -> None:
    returns = results.select_records("return", "start", start, end)
    returns.sort(key=lambda record: record.get("latency", math.inf))
    groups = {"all": returns}
    for name in sorted({record["class"] for record in returns}):
        groups[name] = [record for record in returns if record["class"] == name]
    for name, records in groups.items():
        line = f"  {name} n={len(records)}"
        line += f" moved={sum(each['host'] != each['previous_host'] for each in records)}"
        line += f" ms {format_percentiles(each.get('latency', math.inf) for each in records)}"
        for step in ("control", "restore", "answer"):
            line += f"; {step} {format_percentiles(r[step] for r in records if step in r)}"
        print(line)
    answered = [record for record in returns if "restore" in record]
    count = len(answered)
    for name, records in (
        ("fastest 90%", answered[: count * 9 // 10]),
        (
            "slowest 1%",
            answered[count * 99 // 100 :],
        ),
    ):
        usages = [
            results.machines[r["host"]].compute_usage(r["start"], r["time"], network_names)
            for r in records[:: len(records) // 500 + 1]
        ]
        means = {
            s: format_mean(r[s] for r in records) for s in ("late", "control", "restore", "answer")
        }
        means |= {key: format_mean((u[key] for u in usages), 1) for key in ("steal", "idle")}
        means["pages"] = format_mean((r["pages"] for r in records), 1)
        means["moved%"] = format_mean((r["host"] != r["previous_host"] for r in records), 100)
        classes = dict(collections.Counter(record["class"] for record in records))
        print(f"  {name}: means {means}, {classes}, hosts {len({r['host'] for r in records})}")


def print_requests(results: Results, start: float, end: float) -> None:
    progress = results.select_records("progress", "time", start + 2.5, end + 2.5)
    latencies = [
        2 ** (int(bucket) / 4)
        for record in progress
        for bucket, count in record["requests"].items()
        for _ in range(count)
    ]
    retried = results.select_records("retried_request", "start", start, end)
    print(
        f"  work requests n={len(latencies)} ms {format_percentiles(latencies, 1)};"
        f" retried {len(retried)}, failed {sum(record['is_failed'] for record in retried)},"
        f" ms {format_percentiles(record['latency'] or math.inf for record in retried)};"
        f" no idle session {len(results.select_records('no_idle_session', 'time', start, end))};"
        f" the load's longest delays in 5 s {format_percentiles(r['max_delay'] for r in progress)}"
    )
    for name, records in (
        ("request", retried),
        (
            "return",
            results.select_records("return", "start", start, end),
        ),
    ):
        errors = (re.sub(r"\b\d+\b(?! [a-z_]+:)", "N", e) for r in records for e in r["errors"])
        for error, count in collections.Counter(errors).most_common(4):
            print(f"    {name} error x{count}: {error}")
    changes = results.select_records("hosts", "time", start, end)
    states = (f"{row[0]}/{row[1]}" for record in changes for row in record["changes"].values())
    print(f"  host changes: {dict(collections.Counter(states))}")


def print_usage(
    label: str, machines: list[Machine], start: float, end: float, network_names: list[str]
) -> None:
    usages = [machine.compute_usage(start, end, network_names) for machine in machines]
    columns = {name: [usage[name] for usage in usages] for name in usages[0]} if usages else {}
    cells = (
        f"{name} {statistics.fmean(values):.0f}" + f"[{max(values):.0f}]" * (len(values) > 1)
        for name, values in columns.items()
        if max(values) >= 0.5
    )
    print(f"  {label}, mean[max]: {' '.join(cells)}")


def print_metrics(label: str, machines: list[Machine], start: float, end: float) -> None:
    totals: dict[str, float] = collections.defaultdict(float)
    for machine in machines:
        for name, rate in machine.compute_rates(start, end).items():
            totals[name.removeprefix("host_")] += rate
    cells = []
    for name, rate in totals.items():
        if name.endswith("_ms_count") and rate:
            mean_ms = totals.get(name.replace("_count", "_sum"), 0) / rate
            cells.append(f"{name.removesuffix('_ms_count')} {rate:.1f}/s of {mean_ms:.0f} ms")
        elif name.endswith(("_kib_total", "loaded_kib")) and rate:
            cells.append(f"{name.split('_kib')[0]} {rate * 1024e-6:.1f} MB/s")
        elif re.search("_total($|{)|_requests$|_index$|_sequence$|_term$", name) and rate:
            cells.append(f"{name} {rate:.2f}/s")
    print(f"  {label}: {'; '.join(cells)}")


def print_costs(results: Results, start: float, end: float, network_names: list[str]) -> None:
    for role in ("host", "store", "marker", "archive", "load"):
        print_usage(role, results.list_machines(role), start, end, network_names)
        if role != "load":
            print_metrics(f"{role} totals", results.list_machines(role), start, end)
    for machine in results.list_machines("coordinator"):
        is_leader = machine.list_values("replica_is_leader", start, end)[-1]
        label = machine.name + " (leader)" * is_leader
        print_usage(label, [machine], start, end, network_names)
        if is_leader:
            print_metrics(label, [machine], start, end)
            names = ["archive_lag_ms", "resident_mib.coordinator"]
            names += [f'sessions{{state="{state}"}}' for state in ("active", "evicting", "idle")]
            ranges = {name: sorted(machine.list_values(name, start, end)) for name in names}
            print("  " + "; ".join(f"{name} {v[0]} to {v[-1]}" for name, v in ranges.items()))
    hosts = results.list_machines("host")
    cells = []
    for name in (*(f"host_{name}" for name in HOST_GAUGES), "cache_mib", "round_trip_100us"):
        values = (value for host in hosts for value in host.list_values(name, start, end))
        cells.append(f"{name.removeprefix('host_')} {format_percentiles(values, 1)}")
    uploads = [seconds for host in hosts for when, seconds in host.uploads if start <= when < end]
    cells.append(f"uploads {len(uploads) / (end - start):.0f}/s, ms {format_percentiles(uploads)}")
    print(f"  {'; '.join(cells)}")


def list_evictions(results: Results, timeouts: list[Record]) -> list[Record]:
    evictions = []
    for timeout in timeouts:
        vms = [
            vm
            for vm in results.vms[timeout["session"]]
            if vm.get("Restore", 0) < timeout["time"] < vm.get("Retire", math.inf) and "Evict" in vm
        ]
        if vms:
            vm = min(vms, key=lambda vm: vm["Evict"])
            protected_time = max(vm.get(step, 0) for step in ("Uploaded", "ReadBackEnded"))
            evictions.append({"Retire": math.inf, **vm, **timeout, "Protected": protected_time})
    return evictions


def format_eviction_steps(evictions: list[Record]) -> str:
    evictions = [each for each in evictions if "Uploaded" in each and "Destroyed" in each]
    cells = [f"assignment {format_mean(each['Evict'] - each['due'] for each in evictions)}"]
    for name, first, last in EVICTION_STEPS:
        cells.append(f"{name} {format_mean(each[last] - each[first] for each in evictions)}")
    return f"n={len(evictions)}, mean ms: {', '.join(cells)}"


def print_last_hosts(
    results: Results, end_times: dict[str, float], start: float, network_names: list[str]
) -> list[str]:
    last_hosts = sorted(end_times, key=end_times.__getitem__)[-3:]
    for name in last_hosts:
        label = f"last: {name} at {end_times[name] - start:.1f} s"
        print_usage(label, [results.machines[name]], start, end_times[name], network_names)
    return last_hosts


def print_wave(results: Results, start: float, network_names: list[str]) -> None:
    timeouts = results.select_records("idle_timeout", "due", start - 5, start + 60)
    timeouts = [timeout for timeout in timeouts if timeout["is_wave"]]
    evictions = sorted(list_evictions(results, timeouts), key=lambda e: e["Retire"] - e["due"])
    end_times: dict[str, float] = collections.defaultdict(float)
    for eviction in evictions:
        end_times[eviction["host"]] = max(end_times[eviction["host"]], eviction["Retire"])
    print(
        f"  WAVE of {len(timeouts)}, {len(evictions)} found on {len(end_times)} hosts:"
        f" due s {format_percentiles((each['due'] - start for each in timeouts), 1, 1)};"
        f" timeout to idle ms {format_percentiles(e['Retire'] - e['due'] for e in evictions)};"
        f" hosts finish s {format_percentiles((end - start for end in end_times.values()), 1, 1)}"
    )
    print(f"  fastest 90% {format_eviction_steps(evictions[: len(evictions) * 9 // 10])}")
    print(f"  slowest 1% {format_eviction_steps(evictions[len(evictions) * 99 // 100 :])}")
    end = compute_percentile(end_times.values(), 0.9)
    print_usage("hosts up to the 90%", results.list_machines("host"), start, end, network_names)
    for name in print_last_hosts(results, end_times, start, network_names):
        own = [eviction for eviction in evictions if eviction["host"] == name]
        last = max(own, key=lambda eviction: eviction["Retire"])
        print(f"  {name}: {len(own)} VMs; the last, due at {last['due'] - start:.1f} s:", end=" ")
        print(format_eviction_steps([last]))


def format_moves(moves: list[Record], start: float) -> str:
    """A migration's source waits for a turn, and then for its destination's steps."""
    migrations = [vm for vm in moves if "destination" in vm]
    steps = [
        (
            vm["destination"]["Restore"] - start,
            vm["destination"]["Restored"] - vm["destination"]["Restore"],
            vm["Retire"] - vm["destination"]["Restored"],
            vm.get("Destroyed", vm["Retire"]) - vm["Retire"],
        )
        for vm in migrations
    ]
    names = ("turn", "restore and transfer", "activation and pins", "destroy")
    cells = (f"{name} {format_mean(row[i] for row in steps)}" for i, name in enumerate(names))
    evictions = [vm for vm in moves if "destination" not in vm]
    return (
        f"{len(migrations)} migrated, mean ms: {', '.join(cells)}; {len(evictions)} evicted,"
        f" at s {format_percentiles((vm['Retire'] - start for vm in evictions), 1, 1)}"
    )


def print_roll(results: Results, phase: Record, network_names: list[str]) -> None:
    start, end = phase["start"], phase["start"] + phase["drain_seconds"]
    vm_counts, empty_times, drained_times = results.find_drain_times(phase)
    moves = []
    for vms in results.vms.values():
        for vm in vms:
            if vm["host"] in vm_counts and start <= vm.get("Retire", 0) < end:
                moves.append(vm)
                for other in vms:
                    is_migration = "UnsavedWritesReceived" in other and "Serve" in other
                    if is_migration and other["Restore"] < vm["Retire"] and other is not vm:
                        vm["destination"] = other
    moves.sort(key=lambda vm: vm["Retire"])
    print(f"  ROLL of {len(vm_counts)} hosts with {sum(vm_counts.values())} VMs")
    print(f"  VMs retired s {format_percentiles((vm['Retire'] - start for vm in moves), 1, 1)}")
    print(f"  fastest 90%: {format_moves(moves[: len(moves) * 9 // 10], start)}")
    print(f"  slowest 10%: {format_moves(moves[len(moves) * 9 // 10 :], start)}")
    sources = [results.machines[name] for name in vm_counts]
    others = [host for host in results.list_machines("host") if host.name not in vm_counts]
    window_start = start
    for label, times in ("empty", empty_times), ("drained", drained_times):
        pending_count = sum(map(math.isinf, times.values()))
        seconds = format_percentiles((each - start for each in times.values()), 1, 1)
        print(f"  hosts {label} s {seconds}; not within {end - start:.0f} s: {pending_count}")
        window = window_start, min(compute_percentile(times.values(), 0.9), end)
        for name, machines in ("sources", sources), ("others", others):
            print_usage(f"{name} until 90% {label}", machines, *window, network_names)
            print_metrics(f"{name} totals", machines, *window)
        for gauge in ("host_pinned_kib", "host_bulk_window"):
            values = (value for host in sources for value in host.list_values(gauge, *window))
            print(f"  sources' {gauge} {format_percentiles(values, 1)}")
        ends = {host: min(each, end) for host, each in times.items()}
        for name in print_last_hosts(results, ends, start, network_names):
            pins = results.machines[name].list_values("host_pinned_kib", start, end)
            print(f"  {name}: pins up to {max(pins) >> 10} MiB, finally {pins[-1] >> 10};", end=" ")
            print(format_moves([vm for vm in moves if vm["host"] == name], start))
        window_start = min(compute_percentile(times.values(), 0.5), end - 10)


def print_totals(results: Results) -> None:
    records = results.records
    print(f"== machines {collections.Counter(each.role for each in results.machines.values())}")
    seconds = format_percentiles((record["seconds"] for record in records["populated"]), 1)
    print(f"  populated {len(records['populated'])} hosts in s {seconds}")
    for link in records["link"]:
        print(" ", *(f"{name} {value:.1f}" for name, value in link.items() if name != "kind"))
    print(f"  violations {len(records['violation'])} {records['violation'][:5]}")
    print(f"  rollbacks {len(records['rollback'])}")
    print(f"  compared digests {sum(r.get('compared_digests', 0) for r in records['totals'])}")
    print(f"  audited {collections.Counter(record['is_compared'] for record in records['audit'])}")
    messages: collections.Counter[str] = collections.Counter()
    for machine in results.machines.values():
        messages.update({f"{machine.role}: {m}": n for m, n in machine.message_counts.items()})
    for message, count in messages.most_common(30):
        print(f"  x{count} {message}")


def print_overview(results: Results, name: str, start: float, end: float) -> None:
    """Prints the main figures in a few lines. A / B is p50 / p99, and a miss is infinite."""

    def format_pair(values: Iterable[float]) -> str:
        ordered = list(values)
        return "/".join(f"{compute_percentile(ordered, p) * 1000:.0f}" for p in (0.5, 0.99))

    def sum_rates(counter: str, *roles: str) -> float:
        machines = (machine for role in roles for machine in results.list_machines(role))
        return sum(machine.compute_rates(start, end)[counter] for machine in machines)

    returns = results.select_records("return", "start", start, end)
    cells = [f"all {len(returns)}: {format_pair(r.get('latency', math.inf) for r in returns)}"]
    counts = collections.Counter(record["class"] for record in returns)
    for source, count in sorted(counts.items()):
        latencies = (r.get("latency", math.inf) for r in returns if r["class"] == source)
        cells.append(f"{source} {count}: {format_pair(latencies)}")
    print(f"{name}: {'; '.join(cells)} ms")
    answer_count = sum("latency" in r for r in results.select_records("return", "time", start, end))
    evictions = list_evictions(results, results.select_records("idle_timeout", "due", start, end))
    stores, scale = ("store", "marker", "archive"), (end - start) / 1024
    installed_gib = sum_rates("host_installed_kib_total", "host") / 2**20
    print(
        f"  hits {100 * counts['own cache'] / max(len(returns), 1):.0f}%,"
        f" answers {answer_count / (end - start):.1f}/s,"
        f" moved {sum(record['host'] != record['previous_host'] for record in returns)},"
        f" no idle session {len(results.select_records('no_idle_session', 'time', start, end))},"
        f" eviction {format_pair(each['Retire'] - each['due'] for each in evictions)} ms;"
        f" store MiB down {sum_rates('downloaded_kib', *stores) * scale:.0f},"
        f" up {sum_rates('uploaded_kib', *stores) * scale:.0f},"
        f" GETs {sum_rates('get_requests', *stores) * (end - start):.0f};"
        f" agents' CPU {sum_rates('ticks.host', 'host') * (end - start) / 100:.1f} s,"
        f" installed {installed_gib * (end - start):.1f} GiB"
    )
    if (phase := results.phases.get(name)) and phase["drain_share"]:
        vm_counts, *times = results.find_drain_times(phase)
        empty, drained = (f"{max(each.values()) - start:.1f}" for each in times)
        print(f"  {sum(vm_counts.values())} VMs: empty after {empty} s, drained after {drained} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path, help="has the files of pack_records.py")
    parser.add_argument("phases", nargs="*", help="NAME or FIRST:LAST; default: each phase")
    parser.add_argument(
        "--network-processes", default="nginx", help="programs whose CPU time counts as sending"
    )
    arguments = parser.parse_args()
    results, network_names = Results(arguments.directory), arguments.network_processes.split(",")
    windows = {
        name: (
            results.phases[name.split(":")[0]]["start"],
            results.phases[name.split(":")[-1]]["end"],
        )
        for name in arguments.phases or results.phases
    }
    for name, (start, end) in windows.items():
        phase = results.phases[name.split(":")[0]]
        print(f"== {name}, {end - start:.0f} s")
        print_returns(results, start, end, network_names)
        print_requests(results, start, end)
        evictions = list_evictions(
            results, results.select_records("idle_timeout", "due", start, end)
        )
        durations = format_percentiles(each["Retire"] - each["due"] for each in evictions)
        print(f"  evictions ms {durations}; {format_eviction_steps(evictions)}")
        print_costs(results, start, end, network_names)
        if phase["wave_share"] and ":" not in name:
            print_wave(results, start, network_names)
        if phase["drain_share"] and ":" not in name:
            print_roll(results, phase, network_names)
    print_totals(results)
    print("== overview, p50/p99")
    for name, window in windows.items():
        print_overview(results, name, *window)
    failed_count = sum(record["is_failed"] for record in results.records["retried_request"])
    print(f"violations {len(results.records['violation'])}, failed work requests {failed_count}")
    sys.exit(bool(results.records["violation"]))


if __name__ == "__main__":
    main()
