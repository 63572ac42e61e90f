#!/usr/bin/env python3
"""Kills and power losses while a replica writes its last log frame again must lose no frame.

Steps: put the three replicas on ext4 file systems. For 35 s: create a session, kill all replicas, and interrupt three
starts of each within 6 ms of a change to its log files, by a kill or a power loss. Then start them. Needs root.
Expected: every replica is ready, its newest segment begins with its earlier contents, and every session exists.
With --control no start is interrupted.
"""

import collections
import os
import random
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.power_support import IS_CONTROL, cut_power, move_to_faulty_disk


def interrupt_start(node, disk, segment_path):
    """Return the state of the files at the interruption."""
    paths = [segment_path.with_name(name) for name in ("segment.tmp", "last-frame")]
    path, segment_bytes = random.choice(paths), segment_path.stat().st_size
    had_file, deadline = path.exists(), time.monotonic() + 0.3
    node.start_process()
    waits_for_truncation = random.random() < 0.5
    while time.monotonic() < deadline:
        if segment_path.stat().st_size < segment_bytes if waits_for_truncation else path.exists() != had_file:
            break
    deadline = time.monotonic() + random.choice((0, 0, 0.0002, 0.001, 0.006)) * random.random()
    while time.monotonic() < deadline:
        pass
    node.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, node.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    state = [path.name for path in paths if path.exists()]
    state += ["truncated"] if segment_path.stat().st_size < segment_bytes else []
    fault = random.choice(("kill", "power", "sync and power"))
    if fault == "sync and power":
        disk.sync_file_system()
    node.stop_process() if fault == "kill" else cut_power([node], [disk])
    return f"{fault}: {'+'.join(state)}"


def check_interrupted_starts():
    cluster = Cluster(1)
    disks = {node: move_to_faulty_disk(node, size_bytes=256 * MIB) for node in cluster.coordinators}
    states, session_ids, deadline = collections.Counter(), [], time.monotonic() + 35
    while time.monotonic() < deadline:
        session_ids.append(f"s{len(session_ids)}")
        metadata = {"note": "x" * random.randrange(4000)}
        cluster.create_session(session_ids[-1], metadata=metadata, memory_bytes=MIB, disk_bytes=MIB)
        for node in disks:
            node.stop_process()
        segments = {}
        for node, disk in disks.items():
            disk.sync_file_system()
            paths = [path for path in node.data_directory.rglob("*") if path.is_file() and "000" in path.name]
            path = max(path for path in paths if "snapshot" not in path.name)
            segments[path] = path.read_bytes()
            states.update(interrupt_start(node, disk, path) for _ in range(0 if IS_CONTROL else 3))
        for node in disks:
            node.start_process()
        problems = [node.log_path.read_text()[-200:] for node in disks if not node.wait_until_ready()]
        problems += [path for path, contents in segments.items() if not path.read_bytes().startswith(contents)]
        problems += [name for name in session_ids if cluster.get_session(name).get("id") != name]
        if problems:
            break
    check_that(not problems, "replicas, segments and sessions are intact", problems)
    return f"{len(session_ids)} rounds on {path.name}, interruptions: {dict(states)}"


run_case(check_interrupted_starts)
