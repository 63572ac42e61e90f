"""Reads the files of pack_records.py, and joins the load's records with the hosts' steps."""

import bisect
import collections
import json
import lzma
import math
import pathlib
from typing import Any

Record = dict[str, Any]


class Machine:
    def __init__(self, path: pathlib.Path) -> None:
        contents = json.loads(lzma.decompress(path.read_bytes()))
        self.name = path.name.split(".")[0]
        self.role = self.name.split("-")[0]
        self.records: list[Record] = contents["records"]
        self.message_counts: dict[str, int] = contents["message_counts"]
        start_time = contents["start_time"]
        self.uploads = [(start_time + second, ms / 1000) for second, ms in contents["uploads"]]
        self.steps: dict[str, list[tuple[str, float]]] = {
            vm: [(step, start_time + offset_ms / 1000) for step, offset_ms in steps]
            for vm, steps in contents["steps"].items()
        }
        # A sample that lacks a counter repeats its previous value.
        self.columns: dict[str, list[int]] = {}
        for name, differences in contents["samples"].items():
            value = 0
            self.columns[name] = [value := value + (each or 0) for each in differences]
        self.times = [ms / 1000 for ms in self.columns["time_ms"]]

    def find_window(self, start: float, end: float) -> tuple[int, int]:
        """Returns the indexes of the samples nearest to `start` and `end`, which differ."""
        first = min(bisect.bisect_left(self.times, start - 1), len(self.times) - 2)
        last = bisect.bisect_left(self.times, end - 1)
        return first, min(max(last, first + 1), len(self.times) - 1)

    def compute_rates(self, start: float, end: float) -> collections.defaultdict[str, float]:
        first, last = self.find_window(start, end)
        seconds = self.times[last] - self.times[first]
        rates = {name: (c[last] - c[first]) / seconds for name, c in self.columns.items()}
        return collections.defaultdict(float, rates)

    def list_values(self, name: str, start: float, end: float) -> list[int]:
        first, last = self.find_window(start, end)
        return self.columns.get(name, [0] * len(self.times))[first : last + 1]

    def compute_usage(self, start: float, end: float, network_names: list[str]) -> dict[str, float]:
        """Returns percentages of the cores, of which the first five add up to 100, and rates."""
        rates = self.compute_rates(start, end)
        total = sum(rate for name, rate in rates.items() if name.startswith("cpu."))

        def find_max(prefix: str) -> float:
            return max((rate for name, rate in rates.items() if name.startswith(prefix)), default=0)

        usage = {name: rates[f"cpu.{name}"] for name in ("steal", "iowait", "idle")}
        network = sum(rates[f"ticks.{name}"] for name in network_names)
        usage = {"compute": total - sum(usage.values()) - network, "network": network, **usage}
        for name in ("host", "vm", "coordinator", "store", "python3"):
            usage[f"({name})"] = rates[f"ticks.{name}"]
        return {name: 100 * ticks / total for name, ticks in usage.items()} | {
            "cpu_pressure": rates["pressure_ms.cpu"] / 10,
            "disk_busy": find_max("busy_ms.") / 10,
            "in_MB/s": find_max("received_kib.") * 1024e-6,
            "out_MB/s": find_max("sent_kib.") * 1024e-6,
            "read_MB/s": find_max("read_sectors.") * 512e-6,
            "write_MB/s": find_max("written_sectors.") * 512e-6,
        }


class Results:
    def __init__(self, directory: pathlib.Path) -> None:
        machines = map(Machine, sorted(directory.rglob("*.json.xz")))
        self.machines = {machine.name: machine for machine in machines}
        self.records: dict[str, list[Record]] = collections.defaultdict(list)
        for machine in self.machines.values():
            for record in machine.records:
                self.records[record["kind"]].append(record)
        self.phases = {record["name"]: record for record in self.records["phase"]}
        # Each VM's first time of each step, and its last of ReadBackEnded, by session.
        self.vms: dict[str, list[Record]] = collections.defaultdict(list)
        for host in self.list_machines("host"):
            for name, steps in host.steps.items():
                session, vm_id = name.split("@")
                vm = {**dict(reversed(steps)), "host": host.name, "id": vm_id, "session": session}
                if "ReadBackEnded" in vm:
                    vm["ReadBackEnded"] = dict(steps)["ReadBackEnded"]
                self.vms[session].append(vm)
        for record in self.records["return"]:
            self.add_return_steps(record)

    def list_machines(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines.values() if machine.role == role]

    def select_records(self, kind: str, field: str, start: float, end: float) -> list[Record]:
        return [record for record in self.records[kind] if start <= record[field] < end]

    def find_drain_times(
        self, phase: Record
    ) -> tuple[dict[str, int], dict[str, float], dict[str, float]]:
        """Returns each drained host's VM count, and the times at which it was empty and drained."""
        start, end = phase["start"], phase["start"] + phase["drain_seconds"]
        vm_counts = self.select_records("drain", "time", start, end)[0]["vm_counts"]
        empty_times = dict.fromkeys(vm_counts, math.inf)
        drained_times = dict(empty_times)
        for record in self.select_records("hosts", "time", start, end):
            for host, (state, _, is_empty) in record["changes"].items():
                if host in vm_counts and is_empty:
                    empty_times[host] = min(empty_times[host], record["time"])
                if host in vm_counts and state == "drained":
                    drained_times[host] = min(drained_times[host], record["time"])
        return vm_counts, empty_times, drained_times

    def add_return_steps(self, record: Record) -> None:
        """`control` is the resume without its restore. Each duration uses one clock."""
        if "latency" not in record:
            record["class"] = "miss"
            return
        is_moved = record["host"] != record["previous_host"]
        record["class"] = record["source"] or ("store" if is_moved else "own cache")
        record["answer"] = record["latency"] - record["bind"]
        for vm in self.vms[record["session"]]:
            if vm["id"] == str(record["epoch"]) and "Restore" in vm and "Restored" in vm:
                record["restore"] = vm["Restored"] - vm["Restore"]
                record["control"] = record["bind"] - record["restore"]
