#!/usr/bin/env python3
"""The rolling upgrade of docs/runbook.md, and its undo, must fail no request and lose no session.

Needs RELEASED_PROGRAM, the binary of 0cb8704b.
Steps: clients write and read counters, evict, migrate and fork, and leave sessions with a timeout or a retention.
Upgrade the coordinators one at a time, and one agent with `fleet roll`. Undo all of that. Then upgrade every node.
A client repeats a request on another replica only if its replica was being restarted.
Expected: every request succeeds, every read has the last write, no session is rolled back or deleted early, evicted
sessions are kept, and unused sessions are deleted after the switch. One that a drain has evicted may stay, except with
--require-drained-expiry.
With --control every node runs this release from the start.
"""

import collections
import itertools
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case, start_task, wait_until
from harness import cluster as cluster_module
from harness.operator_support import spawn_cli
from harness.recovery_support import write_backup
from harness.runner import BINARY
from harness.upgrade_support import check_fleet

FORMER_BINARY = BINARY if "--control" in sys.argv else Path(os.environ["RELEASED_PROGRAM"])
SIZES = {"memory_bytes": MIB, "disk_bytes": MIB}
BUSY_TIMEOUT_SECONDS, UNUSED_TIMEOUT_SECONDS = 20, 8


class Load:
    def __init__(self, cluster):
        self.cluster, self.stage, self.stop_event = cluster, "former release", threading.Event()
        self.failures, self.counts = [], collections.Counter()
        self.earliest_deletions, self.kept_ids, self.restart_times = {}, [], {}

    def record_failure(self, message):
        self.failures.append(message)
        print(f"[{self.stage}] {message}"[:400])

    def call_api(self, method, path, body=None, allowed_statuses=()):
        """Return the first response that is no transport error or 5xx. Record each unexpected one."""
        for _ in range(20):
            node, start_time = random.choice(self.cluster.coordinators), time.monotonic()
            response = self.cluster.call_api(method, path, body, 60, node)
            if response.status in (0, 503) and self.restart_times.get(node, 0) > start_time:
                continue
            self.counts[path.split("?")[0].split("/")[-1] if path.count("/") > 1 else method] += 1
            if not 200 <= response.status < 300 and response.status not in allowed_statuses:
                self.record_failure(f"{method} {path} on {node.name}: {response}")
            if 0 < response.status < 500:
                break
            time.sleep(0.3)
        return response

    def create_session(self, session_id, timeout, expiry):
        self.call_api("POST", "sessions", {"id": session_id, **SIZES})
        self.call_api("PUT", f"sessions/{session_id}/guest/disk?offset=0", b"%08d" % 0)
        self.call_api("POST", f"sessions/{session_id}/expiry", {"expiry": expiry})
        start_time = time.monotonic()
        self.call_api("POST", f"sessions/{session_id}/idle-timeout", {"seconds": timeout})
        return start_time

    def check_counter(self, session_id, counter):
        response = self.call_api("GET", f"sessions/{session_id}/guest/disk?offset=0&length=8")
        if response.body != b"%08d" % counter or response.headers.get("Sandplane-Rollback-Count", "0") != "0":
            self.record_failure(f"{session_id}: expected counter={counter}, got {response}")

    def send_command(self, session_id, command):
        epoch = self.call_api("GET", f"sessions/{session_id}").json["epoch"]
        # A drain can change the epoch or the state after the read.
        response = self.call_api("POST", f"sessions/{session_id}/{command}", {"epoch": epoch}, [409])
        self.counts[f"{command} {response.status}"] += 1
        return response

    def use_session(self, session_id, action):
        self.create_session(session_id, BUSY_TIMEOUT_SECONDS, {"delete_on_timeout": True, "retention_seconds": 20})
        for counter in itertools.count(1):
            self.call_api("PUT", f"sessions/{session_id}/guest/disk?offset=0", b"%08d" % counter)
            if action == "fork":
                fork_id = f"{session_id}-{counter}"
                self.call_api("POST", f"sessions/{session_id}/fork", {"ids": [fork_id]})
                self.check_counter(fork_id, counter)
                self.call_api("DELETE", f"sessions/{fork_id}")
            elif action != "write":
                self.send_command(session_id, action)
            is_stopped = self.stop_event.wait(random.uniform(0, 0.2 if action == "write" else 1.5))
            self.check_counter(session_id, counter)
            if is_stopped:
                return

    def create_unused_sessions(self):
        for index in itertools.count():
            kind = ("timeout", "retention", "evicted")[index % 3]
            session_id = f"{kind}-{index}"
            if kind == "retention":
                self.create_session(session_id, 300, {"retention_seconds": UNUSED_TIMEOUT_SECONDS})
                self.earliest_deletions[session_id] = time.monotonic() + UNUSED_TIMEOUT_SECONDS
                self.send_command(session_id, "evict")
            else:
                start_time = self.create_session(session_id, UNUSED_TIMEOUT_SECONDS, {"delete_on_timeout": True})
                if kind == "evicted" and self.send_command(session_id, "evict").status == 202:
                    self.kept_ids.append(session_id)
                else:
                    self.earliest_deletions[session_id] = start_time + UNUSED_TIMEOUT_SECONDS
            if self.stop_event.wait(0.7):
                return

    def poll_deletions(self):
        for session in self.call_api("GET", "sessions?state=dead&limit=1000").json.get("sessions", []):
            if (deadline := self.earliest_deletions.pop(session["id"], None)) is not None:
                self.counts["expired"] += 1
                if time.monotonic() < deadline:
                    self.record_failure(f"{session['id']} was deleted {deadline - time.monotonic():.1f} s early")
        return not self.earliest_deletions

    def watch_deletions(self):
        while not self.stop_event.wait(0.5):
            self.poll_deletions()

    def restart_node(self, node):
        self.restart_times[node] = float("inf")
        node.stop_process(signal.SIGTERM)
        node.start_process()
        check_that(node.wait_until_ready(60), f"{self.stage}: {node.name} is ready")
        self.restart_times[node] = time.monotonic()

    def restart_coordinators(self, binary, description):
        cluster_module.BINARY = binary
        for node in random.sample(self.cluster.coordinators, 3):
            self.stage = f"{description} of {node.name}"
            self.restart_node(node)
            time.sleep(5)

    def roll_hosts(self, binary, names, description):
        cluster_module.BINARY, self.stage = binary, f"{description} of {names}"
        script = 'touch "$ROLL_HOST.restart"; while [ -e "$ROLL_HOST.restart" ]; do sleep 0.1; done'
        arguments = ["fleet", "roll", "--keep-disks", "--only", ",".join(names)]
        process = spawn_cli(self.cluster, "roll.log", *arguments, command=["sh", "-c", script])
        while process.poll() is None:
            for path in self.cluster.directory.glob("*.restart"):
                self.restart_node(self.cluster.hosts[path.stem])
                path.unlink()
            time.sleep(0.1)
        check_that(process.returncode == 0, f"{self.stage}: the roll", process.read_log()[-300:] * process.returncode)
        time.sleep(5)


def check_upgrade():
    cluster_module.BINARY = FORMER_BINARY
    cluster = Cluster(3)
    load = Load(cluster)
    actions = ["write", "write", "evict", "evict", "migrate", "migrate", "fork", "checkpoint"]
    tasks = [start_task(load.use_session, f"{action}-{index}", action) for index, action in enumerate(actions)]
    tasks += [start_task(load.create_unused_sessions), start_task(load.watch_deletions)]
    time.sleep(8)
    write_backup(cluster)
    load.restart_coordinators(BINARY, "canary")
    load.roll_hosts(BINARY, ["host-1"], "canary")
    load.roll_hosts(FORMER_BINARY, ["host-1"], "undo")
    load.restart_coordinators(FORMER_BINARY, "undo")
    load.restart_coordinators(BINARY, "upgrade")
    load.roll_hosts(BINARY, list(cluster.hosts), "upgrade")
    logs = [node.log_path for node in cluster.coordinators]
    check_that(wait_until(lambda: any("upgraded version=6" in it.read_text() for it in logs), 20), "the switch")
    load.stop_event.set()
    check_equal([task.result() for task in tasks if task.result()], [], "the clients' exceptions")
    wait_until(load.poll_deletions, 40, 0.5)
    for session_id in list(load.earliest_deletions):
        events = cluster.call_api("GET", f"sessions/{session_id}/history").json["events"]
        # Before the switch, a drain cancels the timeout.
        if "--require-drained-expiry" not in sys.argv and any(event["cause"] == "drain" for event in events):
            load.counts["kept after a drain"] += 1
            del load.earliest_deletions[session_id]
    check_equal({it: cluster.get_session(it)["state"] for it in load.earliest_deletions}, {}, "unused sessions")
    check_equal([it for it in load.kept_ids if cluster.get_session(it)["state"] != "idle"], [], "evicted sessions")
    check_equal(load.failures, [], "failed requests")
    check_fleet(cluster, "after the upgrade")
    return f"failure_count={len(load.failures)} {dict(load.counts)}"


run_case(check_upgrade, timeout=420)
