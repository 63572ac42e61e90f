#!/usr/bin/env python3
"""Reduces one machine's samples, node log and load records to one small file."""

import argparse
import collections
import json
import lzma
import pathlib
import re
from collections.abc import Iterator
from datetime import datetime
from typing import Any

MAX_REPEAT_COUNT = 5


def read_lines(path: pathlib.Path) -> Iterator[dict[str, Any]]:
    if path.exists():
        for line in path.open(errors="replace"):
            try:
                yield json.loads(line)
            except ValueError:
                yield {"level": "TEXT", "message": line[:300]}


def encode_samples(samples: list[dict[str, Any]]) -> dict[str, list[int | None]]:
    """Returns one column for each counter, as differences from its previous value."""
    columns: dict[str, list[int | None]] = {}
    for name in sorted({name for sample in samples for name in sample}):
        previous, columns[name] = 0, []
        for sample in samples:
            columns[name].append(sample[name] - previous if name in sample else None)
            previous = sample.get(name, previous)
    return {name: column for name, column in columns.items() if any(column)}


def reduce_log(path: pathlib.Path, start_time: float) -> dict[str, Any]:
    """Returns each VM's steps from `start_time` on, without checkpoints, and the other messages."""
    steps: dict[str, list[Any]] = collections.defaultdict(list)
    intents: dict[str, str] = {}
    counts: collections.Counter[str] = collections.Counter()
    examples, uploads = [], []
    for event in read_lines(path):
        timestamp = event.get("timestamp")
        event_time = datetime.fromisoformat(timestamp).timestamp() if timestamp else start_time
        offset_ms = round((event_time - start_time) * 1000)
        vm, step = f"{event.get('session')}@{event.get('vm')}", None
        if "intent" in event:
            step = re.split(r"\W", event["intent"])[0]
            if "is_forced: true" in event["intent"]:
                step += "Forced"
            if intents.get(vm) == step:
                continue
            intents[vm] = step
        elif "observation" in event:
            step = re.split(r"\W", event["observation"])[0]
            is_checkpoint = intents.get(vm) == "Serve" and step in ("Captured", "Uploaded")
            if is_checkpoint or step == "DirtySizes":
                continue
        elif event.get("message") == "snapshot stored":
            value, unit = re.findall(r"([\d.]+)(\D+)", event["elapsed"])[0]
            if offset_ms >= 0:
                elapsed_ms = round(float(value) * {"s": 1000, "ms": 1}.get(unit, 0))
                uploads.append([offset_ms // 1000, elapsed_ms])
        elif event.get("message") != "VM restored":
            key = f"{event['level']} {re.sub(r'[0-9]+', 'N', event.get('message', ''))[:100]}"
            key += " (setup)" if offset_ms < 0 else ""
            counts[key] += 1
            if counts[key] <= MAX_REPEAT_COUNT:
                examples.append(json.dumps(event)[:500])
        if step and offset_ms >= 0:
            steps[vm].append([step, offset_ms])
    return {"steps": steps, "uploads": uploads, "message_counts": counts, "messages": examples}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path, help="has samples, node.log and records")
    parser.add_argument("output", type=pathlib.Path, help="ROLE-INDEX.json.xz")
    parser.add_argument("--start-time", type=float, required=True, help="omit earlier VM steps")
    arguments = parser.parse_args()
    samples = [each for each in read_lines(arguments.directory / "samples") if "time_ms" in each]
    # Every fifth sample of the setup is kept.
    samples = [
        sample
        for index, sample in enumerate(samples)
        if index % 5 == 0 or sample["time_ms"] >= arguments.start_time * 1000
    ]
    contents = {
        "start_time": arguments.start_time,
        "samples": encode_samples(samples),
        "records": list(read_lines(arguments.directory / "records")),
        **reduce_log(arguments.directory / "node.log", arguments.start_time),
    }
    data = json.dumps(contents, separators=(",", ":")).encode()
    arguments.output.write_bytes(lzma.compress(data))


if __name__ == "__main__":
    main()
