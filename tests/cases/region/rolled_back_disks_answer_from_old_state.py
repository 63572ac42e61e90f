#!/usr/bin/env python3
"""Replicas whose disks were rolled back must not answer from that state, and no other cell may copy it.

Steps: copy the directories of cell 1's replicas. Build a template again, revoke a key, add another, and create a
session. Stop cell 1's replicas for 7 s, and start them with the copies. Cell 1's agent is paused, and the store is
slow, for the first 4 s. Clients poll both cells meanwhile.
Expected: each answer is 503 or has the confirmed changes. Cell 2, which has no fault, keeps the new key and build.
With --control the replicas start with their current directories. With --prompt the agent and the store have no fault.
"""

import collections
import shutil
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case, start_task, wait_until
from harness.recovery_support import HostSupervisor, copy_directories
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, hash_key


def check_rolled_back_cell():
    region = Region(2)
    first = region.cells[0]
    HostSupervisor(first)
    revoked_key = region.create_tenant("acme")
    region.build_template("base", b"old")
    copy_directories(first)
    region.build_template("base", b"new")
    new_key = region.create_key("acme")
    assert region.call_api("DELETE", f"tenants/acme/keys/{hash_key(revoked_key)}").status == 204
    assert region.call_api("POST", "sessions", {"id": "cell1-late", **SMALL_SIZES}).status == 201

    def read_new_session(session_id):
        response = region.call_api("POST", "sessions", {"id": session_id, "template": "base"})
        if response.status != 201:
            return response.status
        content = region.read_disk(session_id, 3).body
        region.call_api("DELETE", f"sessions/{session_id}")
        return content

    def get_key_status(key, cell):
        return region.call_api("GET", "tenant", token=key, cell=cell).status

    probes = {
        "the revoked key in cell 1": (401, lambda _: get_key_status(revoked_key, 1)),
        "the new key in cell 1": (200, lambda _: get_key_status(new_key, 1)),
        "the new session of cell 1": (200, lambda _: region.call_api("GET", "sessions/cell1-late").status),
        "the new key in cell 2": (200, lambda _: get_key_status(new_key, 2)),
        "a create from the template in cell 2": (b"new", lambda index: read_new_session(f"cell2-s{index}")),
    }
    answers, stop_event = {name: collections.Counter() for name in probes}, threading.Event()

    def poll_answers(name):
        while not stop_event.wait(0.05):
            answers[name][probes[name][1](answers[name].total())] += 1

    region.stop_cell(1)
    for node in [] if IS_CONTROL else first.coordinators:
        node.erase_data()
        shutil.copytree(first.directory / f"{node.name}.copy", node.data_directory, dirs_exist_ok=True)
    time.sleep(7)
    tasks = [start_task(poll_answers, name) for name in probes]
    agent = first.hosts["host-1"].process
    if "--prompt" not in sys.argv:
        agent.send_signal(signal.SIGSTOP)
        first.set_store_profile(get_latency="1s")
    for node in first.coordinators:
        node.start_process()
    time.sleep(4)
    first.set_store_profile()
    agent.send_signal(signal.SIGCONT)
    assert wait_until(lambda: region.call_api("GET", "sessions/cell1-late").status == 200, 60), "no recovery"
    time.sleep(7)
    stop_event.set()
    assert not any(task.result() for task in tasks), [task.result() for task in tasks]
    wrong_count = 0
    for name, (expected, _) in probes.items():
        assert answers[name][expected], f"{name}: no correct answer in {answers[name]}"
        wrong_answers = {answer: count for answer, count in answers[name].items() if answer not in (expected, 503)}
        check_equal(wrong_answers, {}, f"wrong answers for {name}")
        wrong_count += sum(wrong_answers.values())
    return f"wrong_count={wrong_count}"


run_case(check_rolled_back_cell)
