#!/usr/bin/env python3
"""Power losses and old host directories under load must lose nothing that was saved, and report every other loss.

Steps: the store, three replicas and two hosts each have their own ext4 file system. Clients write, checkpoint, evict,
resume and delete sessions of a template, on a throttled store, and compare every read with a model. Meanwhile random
sets of nodes lose power and are started again, and hosts get an old copy of their directory. Needs root.
Arguments: [SEED [SECONDS]].
Expected: every node becomes ready by itself; a read returns every acknowledged write, or after a reported rollback at
least the saved ones; a saved session is never dead; a deleted one never returns; in the end no VM file is left.
With --control no fault is injected.
"""

import collections
import random
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case, start_task, wait_until
from harness.data_support import build_random_template
from harness.power_support import IS_CONTROL, cut_power, move_to_faulty_disk, run_command

NUMBERS = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
SEED, SECONDS = NUMBERS + [1, 90][len(NUMBERS) :]
DISK_BYTES, CLIENT_COUNT = 4 * MIB, 8
counts, violations, deleted_ids = collections.Counter(), [], []


def run_session(cluster, session_id, template_data, generator, stop_event):
    """Drive one session until it is deleted. After stop_event, read it once more before the delete."""
    body = {"id": session_id, "template": "base"}
    if not wait_until(lambda: cluster.call_api("POST", "sessions", body, 10).status in (200, 201, 409, 410), 90):
        return violations.append(f"{session_id}: no create in 90 s")
    writes, acknowledged_count, saved_count, is_saved, rollback_count = [], 0, 0, False, 0
    last_answer_time = time.monotonic()
    for step in range(100000):
        if time.monotonic() - last_answer_time > 90:
            return violations.append(f"{session_id}: no answer for 90 s: {cluster.get_session(session_id)}")
        response = cluster.send_command(session_id, "resume", {}, timeout=10)
        if response.json.get("code") == "rollback_required":
            body = {"allow_rollback": True, "epoch": cluster.get_session(session_id).get("epoch", 0)}
            response = cluster.send_command(session_id, "resume", body, timeout=10)
        if response.status in (404, 410):
            counts["dead"] += 1
            if is_saved or response.status == 404:
                violations.append(f"{session_id}: saved, but {response}")
            break
        session = response.json
        if response.status != 200 or not session.get("binding"):
            time.sleep(0.2)
            continue
        is_last = stop_event.is_set() or step > 60
        if session["rollback_count"] != rollback_count or len(writes) != acknowledged_count or is_last or step % 3 == 0:
            response = cluster.call_guest(session, "GET", f"disk?offset=0&length={DISK_BYTES}", timeout=10)
            if response.status != 200:
                time.sleep(0.2)
                continue
            sequence, is_rollback = int(response.headers["Write-Sequence"]), session["rollback_count"] > rollback_count
            expected = bytearray(template_data)
            for offset, data in writes[:sequence]:
                expected[offset : offset + len(data)] = data
            minimum = saved_count if is_rollback else acknowledged_count
            if not minimum <= sequence <= len(writes) or response.body != expected:
                return violations.append(f"{session_id}: {sequence=} {minimum=} is_equal={response.body == expected}")
            counts.update(reads=1, rollbacks=is_rollback)
            writes, acknowledged_count, rollback_count = writes[:sequence], sequence, session["rollback_count"]
            if is_last:
                break
        last_answer_time = time.monotonic()
        length = generator.choice([100, 5000, 300000])
        offset, data = generator.randrange(DISK_BYTES - length), generator.randbytes(length)
        writes.append((offset, data))
        if cluster.call_guest(session, "PUT", f"disk?offset={offset}", data, timeout=10).status != 200:
            time.sleep(0.5)
            continue
        acknowledged_count, command = len(writes), generator.choice(["checkpoint", "evict", None])
        response = command and cluster.send_command(session_id, command, {"epoch": session["epoch"]}, timeout=10)
        if command == "evict" and response.status == 202 and cluster.wait_for_state(session_id, ["idle"], 3):
            is_confirmed = cluster.get_session(session_id).get("rollback_required") is False
        else:
            is_confirmed = command == "checkpoint" and response.status == 200
        if is_confirmed:
            saved_count, is_saved = acknowledged_count, True
            counts["saves"] += 1
    if wait_until(lambda: cluster.call_api("DELETE", f"sessions/{session_id}", timeout=10).status == 204, 90):
        deleted_ids.append(session_id)
    else:
        violations.append(f"{session_id}: no delete in 90 s")


def check_power_losses():
    flags = "--suspect-timeout 3s --lease-duration 6s --host-lost-timeout 9s"
    cluster, generator, stop_event = Cluster(2, flags), random.Random(SEED), threading.Event()
    disks = {node: move_to_faulty_disk(node, size_bytes=512 * MIB) for node in cluster.nodes}
    template_data, hosts = build_random_template(cluster, "base", DISK_BYTES), list(cluster.hosts.values())
    if not IS_CONTROL:
        cut_power([cluster.store], [disks[cluster.store]])
        cluster.store.start_process()

    def run_client(index):
        for number in range(1000):
            if not stop_event.is_set():
                session_generator = random.Random(f"{SEED} {index} {number}")
                run_session(cluster, f"s{index}-{number}", template_data, session_generator, stop_event)

    def copy_directory(host):
        shutil.rmtree(host.data_directory.with_suffix(".copy"), ignore_errors=True)
        subprocess.run(["cp", "-a", host.data_directory, host.data_directory.with_suffix(".copy")], capture_output=True)

    tasks, deadline = [start_task(run_client, index) for index in range(CLIENT_COUNT)], time.monotonic() + SECONDS
    for host in hosts:
        copy_directory(host)
    while time.monotonic() < deadline and not IS_CONTROL:
        assert wait_until(lambda: cluster.call_store_admin("GET", "profile").status == 200, 20), (
            "the store did not start"
        )
        cluster.set_store_profile(**generator.choice([{}, {"get_latency": "50ms", "put_latency": "100ms"}]))
        time.sleep(generator.uniform(1, 3))
        host = generator.choice(hosts)
        if generator.random() < 0.3:
            copy_directory(generator.choice(hosts))
        sets = {"replicas": cluster.coordinators, "store": [cluster.store], "host": [host], "all": cluster.nodes}
        name = generator.choice([*sets, *sets, "old_in_place", "old_swapped", "old_after_power_loss"])
        nodes, copy_path = sets.get(name, [host]), host.data_directory.with_suffix(".copy")
        if name in ("old_in_place", "old_swapped"):
            host.stop_process()
        else:
            cut_power(nodes, [disks[node] for node in nodes])
        if name in ("old_swapped", "old_after_power_loss"):
            host.erase_data()
        if name.startswith("old"):
            run_command("cp", "-a", f"{copy_path}/.", host.data_directory)
        counts[f"fault_{name}"] += 1
        start_time = time.monotonic()
        for node in nodes:
            node.start_process()
        for node in cluster.nodes[1:]:
            if not node.wait_until_ready(40):
                check_that(False, f"{node.name} is ready after the fault {name}", node.log_path.read_text()[-400:])
                return str(dict(counts))
        print(f"{name}: every node is ready after {time.monotonic() - start_time:.1f} s")
    time.sleep(max(0, deadline - time.monotonic()))
    result = cluster.verify_fleet()
    print("fleet verify:", result.returncode, result.stdout[-300:], result.stderr[-300:])
    stop_event.set()
    check_equal([task.result(150) for task in tasks], [None] * CLIENT_COUNT, "the clients end")
    check_equal(violations, [], "violations")
    print(*violations[:10], sep="\n")
    sessions = [cluster.get_session(session_id) for session_id in deleted_ids]
    check_equal([it for it in sessions if it.get("dead_reason") != "deleted"], [], "deleted sessions that returned")

    def list_host_files():
        patterns = ("vms/*/*", "cache/session@*")
        return [str(path) for host in hosts for pattern in patterns for path in host.data_directory.glob(pattern)]

    wait_until(lambda: not list_host_files(), 65)
    check_equal(list_host_files(), [], "files of deleted sessions on hosts")
    print("objects of deleted sessions:", len(cluster.list_objects("sessions")))
    return str(dict(counts))


run_case(check_power_losses, SECONDS + 260)
