#!/usr/bin/env python3
"""Runs several clients on each session under random faults, records the history, and checks it.

Usage: run_load.py SECONDS --seed N --profile NAME --output-directory PATH. Setup and the audit add to SECONDS.
Expected: check_history.py finds no violation. See README.md for the rules and the profiles.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import queue
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from array import array
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from check_history import SECTOR, TEMPLATE_TAG, check_directory, print_report

import harness.cluster
from harness import (
    MIB,
    Cluster,
    Proxy,
    check_equal,
    enter_network_namespace,
    map_concurrently,
    read_arguments,
    run_case,
    send_request,
    send_signal,
    start_task,
    wait_until,
)
from harness.power_support import cut_power, move_to_faulty_disk
from harness.processes import enter_mount_namespace

DEVICES = ("memory", "disk")
POOL_BYTES, TEMPLATE_BYTES, TEMPLATE_DEVICE_BYTES = 16 * MIB, 10 * MIB, 16 * MIB
API_TIMEOUT, GUEST_TIMEOUT, MAX_CLIENT_PROCESSES = 20, 15, 9
STORE_PROFILES = {
    "fast": dict(get_latency="2ms", put_latency="5ms"),
    "medium": dict(upload_bandwidth="60MB", download_bandwidth="70MB", get_latency="20ms", put_latency="40ms"),
    "slow": dict(upload_bandwidth="12MB", download_bandwidth="12MB", get_latency="40ms", put_latency="100ms"),
    "erratic": dict(
        get_latency="5ms", put_latency="10ms", stall_probability=0.08, stall_duration="700ms", error_probability=0.05
    ),
}
PROCESS_FAULTS = [
    "kill_agent",
    "kill_agent",
    "terminate_agent",
    "stop_agent",
    "kill_vm",
    "stop_vm",
    "crash_host",
    "crash_host_confirmed",
]
VM_FAULTS = ("kill_vm", "stop_vm")
DISK_FAULTS = ["crash_host_empty_disk", "empty_disk_live_vms", "old_host_disk", "damage_cache"]
LINK_FAULTS = [
    "partition_host",
    "partition_host",
    "block_replies",
    "block_requests",
    "reset_host_links",
    "partition_host_from_one",
    "partition_host_from_two",
    "delay_host_links",
    "partition_host_store",
]
COORDINATOR_FAULTS = [
    "kill_coordinator",
    "terminate_coordinator",
    "stop_coordinator",
    "empty_coordinator",
    "old_coordinator_disk",
    "kill_all_coordinators",
    "stop_two_coordinators",
]
PEER_FAULTS = [
    "isolate_coordinator",
    "partition_coordinator",
    "block_peer_inbound",
    "block_peer_outbound",
    "cut_one_peer_link",
    "reset_peer_links",
]
STORE_FAULTS = ["kill_store", "stop_store", "store_errors", "store_outage", "store_slow"]
# One list of fault kinds for each injector thread.
HOST_FAULTS = PROCESS_FAULTS + DISK_FAULTS + LINK_FAULTS
VOLUME_FAULTS = ["stall_host_disk", "fill_host_disk"]  # These need the loop devices of a profile in VOLUME_PROFILES.
VOLUME_PROFILES = ("disks", "one_disk")
DAMAGE_FAULTS = [
    "damage_object",
    "damage_object",
    "damage_object",
    "damage_template",
    "corrupt_store_reads",
    "request_verification",
]
DEVICE_FAULTS = ["fail_host_writes", "cut_host_power"]  # These need the FaultyDisk of the profile disk_errors.
AGENT_FAULTS = ["kill_agent", "terminate_agent", "stop_agent", "stop_vm"]
CLUSTER_FAULTS = COORDINATOR_FAULTS + PEER_FAULTS + STORE_FAULTS
PROFILES = {
    "calm": [["drain"]],
    "single": [HOST_FAULTS + CLUSTER_FAULTS, ["drain"]],
    "mixed": [HOST_FAULTS, HOST_FAULTS, CLUSTER_FAULTS, ["drain"]],
    "network": [LINK_FAULTS, LINK_FAULTS, PEER_FAULTS, ["drain"]],
    "one_link": [LINK_FAULTS + PEER_FAULTS, ["drain"]],
    "disks": [["stall_host_disk", "fill_host_disk", "kill_agent"]] * 2 + [["stall_coordinator_disk"], ["drain"]],
    "one_disk": [["stall_host_disk", "fill_host_disk", "stall_coordinator_disk"], ["drain"]],
    "coordinators": [COORDINATOR_FAULTS + PEER_FAULTS, ["drain"]],
    "agents": [["kill_agent", "terminate_agent", "empty_disk_live_vms", "stop_vm"]] * 2 + [STORE_FAULTS, ["drain"]],
    "damage": [DAMAGE_FAULTS, DAMAGE_FAULTS, ["drain"]],
    "damage_mixed": [DAMAGE_FAULTS, DAMAGE_FAULTS, HOST_FAULTS, CLUSTER_FAULTS, ["drain"]],
    "mass_rollbacks": [["partition_hosts"], AGENT_FAULTS + ["kill_vm"], COORDINATOR_FAULTS + STORE_FAULTS, ["drain"]],
    "slow_links": [
        ["slow_host_links"],
        ["slow_host_links", "slow_store_link"],
        ["slow_peer_links"],
        AGENT_FAULTS,
        ["drain"],
    ],
    "migrations": [["migrate_sessions"], ["migrate_sessions"], HOST_FAULTS, CLUSTER_FAULTS, ["drain"]],
    "migration_hosts": [["migrate_sessions"]] * 3 + [PROCESS_FAULTS + LINK_FAULTS] * 2,
    "damage_migrations": [DAMAGE_FAULTS, DAMAGE_FAULTS, ["migrate_sessions"], ["migrate_sessions"], ["drain"]],
    "restores": [["restore_backup"], ["drain"]],
    "restores_mixed": [["restore_backup"], AGENT_FAULTS + LINK_FAULTS + ["kill_vm"], ["drain"]],
    "disk_errors": [DEVICE_FAULTS, AGENT_FAULTS, ["drain"]],
    "losses": [["kill_vm", "kill_vm", "partition_host", "crash_host", "kill_agent", "stop_agent"]] * 2 + [["drain"]],
}
OPERATION_WEIGHTS = {
    "write": 30, "read": 24, "read_all": 0.4, "proxied_write": 4, "proxied_read": 4, "get": 8, "resume": 2,
    "checkpoint": 1.5, "evict": 0.8, "move": 0.8, "idle_timeout": 1, "stale_guest": 2, "stale_command": 1.5,
    "create": 0.5, "pause": 0.25, "slow_write": 1, "aborted_write": 0.5, "early_rollback": 0,
}  # fmt: skip
SESSION_FIELDS = [
    "id",
    "state",
    "epoch",
    "host",
    "rollback_required",
    "rollback_count",
    "dead_reason",
    "idle_timeout_seconds",
    "idle_timeout_generation",
    "metadata",
]
FORK_CONTEXT = multiprocessing.get_context("fork")


class LatencyProxy(Proxy):
    """A Proxy that delays each chunk of both directions by `latency` seconds, without limiting the throughput."""

    latency = 0

    def _copy_stream(self, source, destination, filter_chunks):
        def delay_chunks(chunks):
            pending = queue.Queue(256)

            def read_chunks():
                with contextlib.suppress(OSError):
                    for chunk in chunks:
                        pending.put((time.monotonic() + self.latency, chunk))
                pending.put(None)

            start_task(read_chunks)
            for due_time, chunk in iter(pending.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                yield chunk

        super()._copy_stream(source, destination, lambda chunks: filter_chunks(delay_chunks(chunks)))


def run_nft(script):
    """Change the packet filter of the run's own network namespace."""
    assert os.readlink("/proc/thread-self/ns/net") != os.readlink("/proc/self/ns/net"), (
        "the thread has no namespace of its own"
    )
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def mount_volume(node, size):
    """Restart node with its data_directory on an ext4 loop device, which ends with the mount namespace."""
    image_path = node.data_directory.with_suffix(".ext4")
    node.stop_process()
    subprocess.run(
        ["mkfs.ext4", "-q", "-m0", "-d", node.data_directory, image_path, size], check=True, capture_output=True
    )
    subprocess.run(["mount", "-oloop", image_path, node.data_directory], check=True)
    (node.data_directory / "lost+found").rmdir()
    node.start_process()
    assert node.wait_until_ready(), f"{node.name} is not ready on its volume"


def stall_volume(node, seconds):
    assert node.data_directory.is_mount(), f"{node.data_directory} is not a volume"
    subprocess.run(["fsfreeze", "--freeze", node.data_directory], check=True)
    try:
        time.sleep(seconds)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", node.data_directory], check=True)


def fill_volume(node, seconds):
    """Return whether less than 1 MiB was free at any time."""
    assert node.data_directory.is_mount(), f"{node.data_directory} is not a volume"
    path, deadline = node.data_directory / "filler", time.monotonic() + seconds
    was_full = False
    with open(path, "wb") as file:
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, shutil.disk_usage(path).free)
            was_full |= shutil.disk_usage(path).free < MIB
            time.sleep(0.05)
    path.unlink()
    return was_full


class Recorder:
    def __init__(self, path):
        self.file, self.lock = open(path, "w", buffering=1), threading.Lock()  # noqa: SIM115

    def record_event(self, **fields):
        with self.lock:
            self.file.write(json.dumps(fields) + "\n")


def summarize_session(session):
    snapshot_id = (session["saved_snapshot"] or {}).get("id")
    integrity = (session["saved_snapshot"] or {}).get("integrity")
    fields = {key: session[key] for key in SESSION_FIELDS}
    return {**fields, "snapshot": snapshot_id, "integrity": integrity, "has_binding": bool(session["binding"])}


def describe_response(response, start):
    fields = dict(start=start, end=time.monotonic(), status=response.status)
    if not 200 <= response.status < 300:
        error = response.json if isinstance(response.json, dict) else {}
        fields.update(code=error.get("code"), message=response.body[:200].decode(errors="replace"))
        fields["has_retry_after"] = "Retry-After" in response.headers
    return fields


class Run:
    """The cluster, its settings and the data pool, which the client processes inherit."""

    def __init__(self, options):
        self.options, rng = options, random.Random(options.seed)
        pool = b"".join(rng.randbytes(65536) if rng.random() < 0.6 else rng.randbytes(256) * 256 for _ in range(256))
        self.pool = pool * 4
        idle, suspect, lease, lost = (300, 10, 120, 600) if options.default_timeouts else options.timeouts
        self.settings = dict(
            seed=options.seed, profile=options.profile, suspect=suspect, lease=lease, lost=lost,
            idle=idle, max_vms=rng.choice([-(-options.sessions // 3), options.sessions * 4 // 9, 500]),
            store=options.store or rng.choice(["fast", "medium", "slow"]), template_bytes=TEMPLATE_BYTES,
            retention=43200 if options.default_timeouts else rng.choice([4, 43200]),
        )  # fmt: skip
        coordinator_flags, host_flags = (
            f"--sweep-interval {options.sweep_interval}",
            f"--max-vms {self.settings['max_vms']} --cache-size 0",
        )
        if not options.default_timeouts:
            names = ("idle-timeout", "suspect-timeout", "lease-duration", "host-lost-timeout", "deleted-retention")
            for name, seconds in zip(names, (*options.timeouts, self.settings["retention"]), strict=False):
                coordinator_flags += f" --{name} {round(seconds * 1000)}ms"
            host_flags += " --checkpoint-idle-delay 1s --checkpoint-interval 3s --eviction-grace-period 1s"
        if options.max_requests:
            coordinator_flags += f" --max-requests {options.max_requests}"
            host_flags += f" --max-requests {options.max_requests // 4}"
        host_flags += " --precopy-min-size 256KiB --store-spare-connections 4"
        if options.profile == "slow_links":
            harness.cluster.Proxy = LatencyProxy
        if options.profile.startswith("restores"):
            self.settings["retention"] = 43200
            coordinator_flags = coordinator_flags.replace("--deleted-retention 4000ms", "")
        self.store_profile = STORE_PROFILES[self.settings["store"]]
        self.cluster = cluster = Cluster(
            4, coordinator_flags, host_flags, proxy_nodes=True, proxy_store=True, store_profile=self.store_profile
        )
        for name, cache_size in {"host-1": "300MiB", "host-2": "12MiB", "host-4": "60MiB"}.items():
            host = cluster.hosts[name]
            host.set_flag("--cache-size", cache_size)
            host.arguments += ["--eager-restore"] * (name == "host-4" and rng.random() < 0.5)
            host.stop_process()
            host.start_process()
            assert host.wait_until_ready(), f"{name} is not ready after its restart"
        if options.profile in VOLUME_PROFILES:
            enter_mount_namespace()
            for node in cluster.nodes[1:]:
                mount_volume(node, "500M" if node.name in cluster.hosts else "100M")
        if options.profile == "disk_errors":
            self.disks = {
                name: move_to_faulty_disk(cluster.hosts[name], size_bytes=600 * MIB) for name in ("host-2", "host-3")
            }
        self.backups, self.damaged_paths, self.repaired_paths = [], set(), set()
        arguments = []
        for device in DEVICES:
            path = cluster.directory / f"{device}.img"
            path.write_bytes(self.create_data(TEMPLATE_TAG, 0, TEMPLATE_BYTES) + bytes(6 * MIB))
            arguments += [f"--{device}-image", path]
        cluster.build_template("base", *arguments, "--memory", "16MiB", "--disk", "16MiB")
        self.stop_event, self.audit_event = FORK_CONTEXT.Event(), FORK_CONTEXT.Event()
        self.node_locks = {node.name: threading.Lock() for node in cluster.nodes}
        self.directory = options.output_directory

    def create_data(self, tag, offset, length):
        """Return the bytes that a write with this tag stores at offset. Each sector starts with the tag."""
        if tag == 0:
            return bytes(length)
        start = (tag * 7919 * SECTOR + offset) % POOL_BYTES
        data = bytearray(self.pool[start : start + length])
        memoryview(data).cast("Q")[:: SECTOR // 8] = array("Q", [tag]) * (length // SECTOR)
        return bytes(data)

    def decode_data(self, data, offset):
        """Return [tag, sector count] for each run of sectors. The tag is -1 if the bytes are not those of any tag."""
        runs, position = [], 0
        for tag, group in itertools.groupby(memoryview(data).cast("Q")[:: SECTOR // 8].tolist()):
            length = len(list(group)) * SECTOR
            is_valid = tag < 1 << 31 and data[position : position + length] == self.create_data(
                tag, offset + position, length
            )
            runs.append([tag if is_valid else -1, length // SECTOR])
            position += length
        return runs


class SharedSession:
    """What the clients of one session share."""

    def __init__(self, run, recorder, session_id, rng):
        self.run, self.recorder, self.id = run, recorder, session_id
        has_template = rng.random() < min(
            run.options.template_share, 10 * run.options.template_share / run.options.sessions
        )
        self.size = (
            TEMPLATE_DEVICE_BYTES
            if has_template
            else rng.choice([1, 4, 16, 24] if run.options.sessions < 30 else [1, 2]) * MIB
        )
        sizes = {"template": "base"} if has_template else {"memory_bytes": self.size, "disk_bytes": self.size}
        self.create_body = {"id": session_id, "metadata": {"owner": session_id}, **sizes}
        self.tags, self.timeout_values = itertools.count(2), itertools.count(1000)
        self.mean_delay = rng.choice([0.015, 0.04, 0.1, 0.4]) * run.options.delay_factor
        self.command_factor = rng.choice([0.15, 1, 1, 3]) * run.options.command_factor
        self.rollback_probability = run.options.rollback_probability or rng.choice([0, 0.02, 0.3])
        self.paused_until, self.is_finished, self.is_dead = 0, False, False
        recorder.record_event(kind="session", session=session_id, size=self.size, has_template=has_template)


class Client:
    def __init__(self, shared, rng):
        self.shared, self.run, self.cluster, self.rng = shared, shared.run, shared.run.cluster, rng
        self.bound, self.latest, self.old_bindings, self.old_writes = None, None, [], []

    def call_api(self, command, body=None, may_duplicate=True, first_start=None):
        path, is_duplicate = f"/v1/sessions/{self.shared.id}", first_start is not None
        first_start = first_start or time.monotonic()
        method, path, payload = {
            "create": ("POST", "/v1/sessions", body),
            "get": ("GET", path, None),
            "delete": ("DELETE", path + (f"?epoch={body['epoch']}" if body and "epoch" in body else ""), None),
        }.get(command, ("POST", f"{path}/{command}", body))
        if command != "get" and may_duplicate and self.rng.random() < 0.2:
            delay = self.rng.choice([0, 0.02, self.rng.random(), self.rng.random() * 8])
            timer = threading.Timer(delay, self.send_duplicate, (command, body, first_start))
            timer.daemon = False
            timer.start()
        node, start = self.rng.choice(self.cluster.coordinators), time.monotonic()
        is_abandoned = may_duplicate and self.rng.random() < self.run.options.abandon_probability
        timeout = self.rng.choice([0.0005, 0.003, 0.02]) if is_abandoned else API_TIMEOUT
        response = send_request(node.port, method, path, self.cluster.tokens["client"], payload, timeout)
        fields = dict(describe_response(response, start), is_abandoned=is_abandoned, first_start=first_start)
        if response.status in (200, 201, 202):
            fields["reply"] = summarize_session(response.json)
            if not is_duplicate:
                self.latest = response.json
            self.shared.is_dead |= response.json["dead_reason"] in ("vm_exited", "deleted")
        self.shared.recorder.record_event(
            kind="api",
            session=self.shared.id,
            command=command,
            body=body,
            node=node.name,
            is_duplicate=is_duplicate,
            **fields,
        )
        return response

    def send_duplicate(self, command, body, first_start=None):
        if not self.run.stop_event.is_set():
            self.call_api(command, body, False, first_start or time.monotonic())

    def call_guest(
        self, binding, operation, device=None, offset=0, length=0, tag=None, timeout=GUEST_TIMEOUT, mode=None
    ):
        """Send one guest request to binding, or through a coordinator if binding is None.

        mode "slow_write" pauses in the middle of a chunked body, and "aborted_write" closes the connection there.
        """
        method, path, body = {
            "status": ("GET", "status", None),
            "read": ("GET", f"{device}?offset={offset}&length={length}", None),
        }.get(operation) or ("PUT", f"{device}?offset={offset}", self.run.create_data(tag, offset, length))
        is_abandoned = timeout == GUEST_TIMEOUT and self.rng.random() < self.run.options.abandon_probability / 4
        timeout = self.rng.choice([0.0005, 0.003, 0.02]) if is_abandoned else timeout
        if mode:
            body = self.split_body(body, mode)
        start = time.monotonic()
        if binding:
            response = self.cluster.call_guest(binding, method, path, body, timeout)
            fields = dict(epoch=binding["epoch"], lineage=binding["rollback_count"], node=binding["host"])
        else:
            node = self.rng.choice(self.cluster.coordinators)
            path = f"/v1/sessions/{self.shared.id}/guest/{path}"
            response = send_request(node.port, method, path, self.cluster.tokens["client"], body, timeout)
            fields = dict(epoch=None, lineage=None, node=node.name)
        fields.update(
            describe_response(response, start), device=device, offset=offset, length=length, tag=tag, mode=mode
        )
        fields["is_abandoned"] = is_abandoned
        if response.status == 200 and operation == "read":
            fields["sequence"] = int(response.headers["Write-Sequence"])
            fields["runs"] = self.run.decode_data(response.body, offset) if len(response.body) == length else [[-1, 1]]
        elif response.status == 200:
            fields["sequence"] = response.json["write_sequence"]
        self.shared.recorder.record_event(kind="guest", session=self.shared.id, operation=operation, **fields)
        if binding and binding is self.bound and response.status != 200:
            self.drop_binding()
            self.call_api("get")
        return response.status == 200

    def split_body(self, data, mode):
        middle = self.rng.randrange(1, len(data))
        yield data[:middle]
        time.sleep(self.rng.choice([0.01, 0.2, 1.3]))
        if mode == "aborted_write":
            raise ConnectionAbortedError()
        yield data[middle:]

    def drop_binding(self):
        if self.bound:
            self.old_bindings, self.bound = self.old_bindings[-4:] + [self.bound], None

    def bind_session(self, body, rollback_probability=None):
        self.drop_binding()
        response = self.call_api("resume", body)
        if response.json.get("code") == "rollback_required":
            session = self.call_api("get").json
            probability = rollback_probability or self.shared.rollback_probability
            if session.get("rollback_required") and self.rng.random() < max(
                probability, 0.05 * (session["state"] == "idle")
            ):
                response = self.call_api("resume", {**body, "allow_rollback": True, "epoch": session["epoch"]})
        elif response.status == 410:
            self.call_api("get")
        if response.status == 200:
            self.bound = response.json
            self.call_guest(self.bound, "status")
        if not self.bound:
            time.sleep(0.25)
        return self.bound

    def select_range(self):
        rng, size = self.rng, self.shared.size
        sectors = rng.choices([rng.randint(1, 20), 8, 128, rng.randint(1, 2048), 8192], [40, 20, 25, 12, 1.5])[0]
        length = min(size, sectors * SECTOR)
        offset = int((size - length) * rng.random() ** rng.choice([1, 1, 4]))
        return rng.choice(DEVICES), offset & ~(rng.choice([4096, 4096, SECTOR]) - 1), length

    def read_all(self, timeout=GUEST_TIMEOUT):
        return all(
            self.bound and self.call_guest(self.bound, "read", it, 0, self.shared.size, None, timeout) for it in DEVICES
        )

    def run_step(self):
        rng, shared = self.rng, self.shared
        if not self.bound and rng.random() < 0.8:
            return self.bind_session({})
        commands = ("checkpoint", "evict", "move", "idle_timeout", "resume")
        weights = [
            weight * (shared.command_factor if name in commands else 1) for name, weight in OPERATION_WEIGHTS.items()
        ]
        operation = rng.choices(list(OPERATION_WEIGHTS), weights)[0]
        epoch = self.latest["epoch"] if self.latest else 1
        mode = operation if operation in ("slow_write", "aborted_write") else None
        binding = None if operation.startswith("proxied") or (mode and rng.random() < 0.4) else self.bound
        if operation.endswith("write"):
            write = (*self.select_range(), rng.choices([next(shared.tags), 0, TEMPLATE_TAG], [85, 8, 7])[0])
            write = rng.choice(self.old_writes) if self.old_writes and rng.random() < 0.08 else write
            self.old_writes = self.old_writes[-30:] + [write]
            self.call_guest(binding, "write", *write, mode=mode)
        elif operation.endswith("read"):
            self.call_guest(binding, "read", *self.select_range())
        elif operation == "read_all":
            self.read_all()
        elif operation == "get":
            self.call_api("get")
        elif operation == "resume":
            self.bind_session(rng.choice([{}, {"epoch": epoch}, {"host": rng.choice(list(self.cluster.hosts))}]))
        elif operation in ("checkpoint", "evict"):
            self.call_api(operation, {"epoch": epoch})
        elif operation == "move":
            shared.paused_until = time.monotonic() + 6
            self.call_api("evict", {"epoch": epoch})
            wait_until(lambda: self.call_api("get").json.get("state") != "evicting", 6)
            shared.paused_until = 0
            self.bind_session({"host": rng.choice(list(self.cluster.hosts))})
        elif operation == "idle_timeout":
            body = rng.choice([{}, {"seconds": 1}, {"seconds": 2}, {"seconds": next(shared.timeout_values)}])
            if self.latest and rng.random() < 0.8:
                body["generation"] = self.latest["idle_timeout_generation"]
            self.call_api("idle-timeout", body)
        elif operation == "stale_guest" and self.old_bindings:
            self.call_guest(rng.choice(self.old_bindings), "write", *self.select_range(), next(shared.tags), 2)
        elif operation == "stale_command" and epoch > 1:
            body = {"epoch": rng.randint(max(1, epoch - 3), epoch - 1)}
            command = rng.choice(["evict", "checkpoint", "resume", "resume", "delete"])
            self.call_api(command, {**body, "allow_rollback": rng.random() < 0.7} if command == "resume" else body)
        elif operation == "early_rollback":
            self.bind_session({"allow_rollback": True, "epoch": epoch})
        elif operation == "create":
            self.call_api("create", shared.create_body)
        elif operation == "pause":
            shared.paused_until = time.monotonic() + rng.choice([0.95, 1.0, 1.03, 2.0, 5.0, rng.uniform(1, 9)])

    def run_steps(self):
        while not self.shared.is_finished and not self.run.stop_event.is_set():
            if time.monotonic() < self.shared.paused_until:
                time.sleep(0.01)
                if self.rng.random() < 0.03:
                    self.call_api("get")
                continue
            self.run_step()
            time.sleep(self.shared.mean_delay * self.rng.expovariate(1))

    def audit_session(self):
        """Read everything on the session's host and on another, and leave the session idle."""
        response = wait_until(lambda: (it := self.call_api("get", None, False)).status in (200, 404) and it, 30)
        if response.json.get("state", "dead") == "dead":
            # Every damaged object has been put back, so a resume must revive the session.
            if response.json.get("dead_reason") != "snapshot_corrupt":
                return
        start, response = time.monotonic(), self.cluster.call_api("GET", f"sessions/{self.shared.id}/history")
        if response.status == 200:
            self.shared.recorder.record_event(
                kind="history", session=self.shared.id, start=start, events=response.json["events"]
            )
        for body in ({}, {"host": "host-3"}):
            is_read = wait_until(lambda: self.bind_session(body, 1) and self.read_all(60), 100)
            is_idle = wait_until(
                lambda: self.call_api("get")
                and self.call_api("evict", {"epoch": self.latest["epoch"]}, False).json.get("state") == "idle", 60, 0.3,
            )  # fmt: skip
            if not (is_read and is_idle):
                detail = f"is_read={is_read} is_idle={is_idle} {summarize_session(self.latest)}"
                self.shared.recorder.record_event(
                    kind="violation", rule="audit_failed", session=self.shared.id, detail=detail
                )


def run_slot(run, index):
    """Create, use and delete one session after another."""
    recorder, rng = Recorder(run.directory / f"slot-{index}.jsonl"), random.Random(f"{run.options.seed}-{index}")
    for generation in range(10000):
        shared = SharedSession(run, recorder, f"s{index}-{generation}", rng)
        owner = Client(shared, random.Random(rng.random()))
        while not run.stop_event.is_set() and owner.call_api("create", shared.create_body).status not in (200, 201):
            time.sleep(0.1)
        clients = [Client(shared, random.Random(rng.random())) for _ in range(rng.randint(1, run.options.clients))]
        tasks = [start_task(client.run_steps) for client in clients]
        lifetime = rng.choice([2, 8, 25]) if index % 3 == 0 else rng.choice([40, 100000])
        wait_until(lambda: shared.is_dead or run.stop_event.is_set(), lifetime)
        if not run.stop_event.is_set():
            if rng.random() < 0.7 and owner.bind_session({}):
                owner.read_all()
            body = {"epoch": owner.latest["epoch"]} if rng.random() < 0.5 else {}
            while not run.stop_event.is_set() and (status := owner.call_api("delete", body).status) not in (204, 404):
                body = {} if status == 409 else body
                time.sleep(0.1)
            for binding in filter(None, [owner.bound, *(client.bound for client in clients)]):
                owner.call_guest(dict(binding), "status", timeout=2)
            threading.Timer(rng.uniform(0, 14), owner.send_duplicate, ("create", shared.create_body)).start()
            time.sleep(0.3)
        shared.is_finished = True
        for task in tasks:
            if task.result():
                raise task.result()
        if run.stop_event.is_set():
            run.audit_event.wait(900)
            return owner.audit_session()


def run_slots(run, indexes):
    for error in filter(None, map_concurrently(lambda index: run_slot(run, index), indexes)):
        raise error


def list_vm_sessions(host):
    """Return {pid: session id} for the VM processes of host."""
    names = {pid: read_arguments(pid)[-1] for pid in host.list_vms()}
    # The last argument is sandplane-vm-v1/HOST/CLUSTER/SESSION/VM/MEMORY/DISK.
    return {pid: name.split("/")[3] for pid, name in names.items() if name.startswith("sandplane-vm-v1/")}


def require_visible_vm(cluster):
    """Fail unless list_vm_sessions finds a VM of the load. Two faults and two rules depend on it."""

    def has_visible_vm():
        session_ids = [it for host in cluster.hosts.values() for it in list_vm_sessions(host).values()]
        return any(re.fullmatch(r"s\d+-\d+", it) for it in session_ids)

    assert wait_until(has_visible_vm, 60, 0.2), "list_vm_sessions found no VM of the load for 60 s"


def run_monitor(run):
    """Record lists of sessions and hosts."""
    cluster, recorder, rng = run.cluster, Recorder(run.directory / "monitor.jsonl"), random.Random(run.options.seed)

    def poll_lists():
        while not run.audit_event.is_set():
            node, start = rng.choice(cluster.coordinators), time.monotonic()
            response = cluster.call_api("GET", "hosts", None, 2, node)
            recorder.record_event(
                kind="hosts", hosts=response.json.get("hosts"), node=node.name, **describe_response(response, start)
            )
            for host in response.json.get("hosts", []):
                if (
                    host["state"] == "drained"
                    and rng.random() < 0.3
                    and (vms := list_vm_sessions(cluster.hosts[host["id"]]))
                ) and cluster.get_host(host["id"]) == host:
                    recorder.record_event(kind="violation", rule="drained_with_vm", detail=f"{host} {vms} at {start}")
            query = {"limit": rng.choice([3, 1000]), "cursor": rng.choice(["", "", f"s{rng.randrange(9)}"])}
            query["state"] = rng.choice(["", "", "", "idle", "active", "evicting", "unreachable", "resuming", "dead"])
            query["host"] = rng.choice(["", "", rng.choice(list(cluster.hosts))])
            node, start = rng.choice(cluster.coordinators), time.monotonic()
            response = cluster.call_api(
                "GET", "sessions?" + "&".join(f"{k}={v}" for k, v in query.items()), None, 2, node
            )
            recorder.record_event(
                kind="list", query=query, sessions=[summarize_session(it) for it in response.json.get("sessions", [])],
                next_cursor=response.json.get("next_cursor"), node=node.name, **describe_response(response, start),
            )  # fmt: skip
            time.sleep(0.2)

    for error in filter(None, map_concurrently(lambda _: poll_lists(), range(2))):
        raise error


class Injector:
    def __init__(self, run, recorder, index):
        self.run, self.cluster, self.recorder = run, run.cluster, recorder
        self.rng = random.Random(f"{run.options.seed}-injector-{index}")

    def record_attempt(self, kind, has_effect):
        """Record whether a fault that can miss has had an effect, and return has_effect."""
        self.recorder.record_event(kind="attempt", fault=kind, has_effect=bool(has_effect), start=time.monotonic())
        return has_effect

    def select_duration(self):
        """Return a duration near one of the cluster's timeouts."""
        suspect, lease, lost = (self.run.settings[key] for key in ("suspect", "lease", "lost"))
        if self.run.options.default_timeouts:
            return self.rng.choice([2, 5, 12, 30, 90, 130])
        return self.rng.choice(
            [0.5, 1.5, suspect + 1, max(0.2, lease - 2.5), lease + self.rng.random(), lease + 3, lost + 2]
        )

    def restart_node(self, node, delay, action=lambda: None, signal_number=signal.SIGKILL):
        if not node.is_running() and not (self.run.backups and node.name in self.cluster.hosts):
            detail = f"{node.name} exited with {node.process.returncode}: {node.log_path.read_text()[-400:]}"
            self.recorder.record_event(kind="violation", rule="node_exited", detail=detail)
        node.stop_process(signal_number)
        if signal_number == signal.SIGTERM and not self.run.backups and node.process.returncode != 0:
            self.recorder.record_event(
                kind="violation", rule="sigterm_exit_code", detail=f"{node.name} {node.process.returncode}"
            )
        action()
        time.sleep(delay)
        node.start_process()
        wait_until(lambda: send_request(node.port, "GET", "/healthz", timeout=1).status, 8)

    def suspend_processes(self, pids, seconds):
        for pid in pids:
            send_signal(pid, signal.SIGSTOP)
        time.sleep(seconds)
        for pid in pids:
            send_signal(pid, signal.SIGCONT)

    def disturb_links(self, proxies, mode, seconds):
        assert proxies, f"no link was selected for mode {mode}"
        if self.run.options.drop_packets and mode != "reset":
            return self.drop_packets(proxies, mode, seconds)
        end_event = threading.Event()

        def reset_connection(_chunk):
            raise ConnectionResetError()

        attribute, value, default = {
            "both": ("is_blocked", True, False),
            "replies": ("is_reply_blocked", True, False),
            "requests": ("request_observer", lambda _chunk: end_event.wait(seconds), None),
            "reset": ("request_observer", reset_connection, None),
            "delay": ("request_delay", self.rng.choice([0.05, 0.15]), 0),
        }[mode]
        for proxy in proxies:
            setattr(proxy, attribute, value)
        time.sleep(seconds)
        for proxy in proxies:
            setattr(proxy, attribute, default)
        end_event.set()

    def drop_packets(self, proxies, mode, seconds):
        """Drop the packets to or from the ports of proxies. The mode "delay" drops one in ten."""
        table, ports = f"ip t{self.rng.getrandbits(48)}", ", ".join(str(proxy.port) for proxy in proxies)
        fields = {"replies": ["sport"], "requests": ["dport"]}.get(mode, ["sport", "dport"])
        condition = "numgen random mod 10 == 0" if mode == "delay" else ""
        rules = "".join(f"tcp {field} {{ {ports} }} {condition} drop\n" for field in fields)
        run_nft(f"table {table} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")
        time.sleep(seconds)
        run_nft(f"delete table {table}\n")

    def change_drain(self, name, command):
        def send_change(body):
            start = time.monotonic()
            response = self.cluster.call_api(
                "POST", f"hosts/{name}/{command}", body, 3, self.rng.choice(self.cluster.coordinators)
            )
            self.recorder.record_event(
                kind="drain",
                host=name,
                command=command,
                body=body,
                reply=response.json,
                **describe_response(response, start),
            )
            return response.status == 202

        def try_change():
            if "generation" not in (host := self.cluster.get_host(name)):
                return False
            threading.Timer(self.rng.uniform(0, 6), send_change, ({"generation": host["generation"]},)).start()
            return send_change({"generation": host["generation"]})

        self.record_attempt(command, wait_until(try_change, 200, 0.3))

    def inject_host_fault(self, kind, host, fault):
        cluster, rng, seconds = self.cluster, self.rng, self.select_duration()
        links = [proxy for proxy in host.proxies if proxy.source is host]
        vms = list_vm_sessions(host)
        if kind in ("kill_agent", "terminate_agent"):
            delay = seconds if rng.random() < 0.25 else rng.random()
            self.restart_node(host, delay, signal_number=signal.SIGKILL if kind == "kill_agent" else signal.SIGTERM)
        elif kind == "stop_agent":
            self.suspend_processes([host.process.pid], seconds)
        elif kind in VM_FAULTS and self.record_attempt(kind, vms):
            pid, fault["session"] = rng.choice(list(vms.items()))
            send_signal(pid, signal.SIGKILL) if kind == "kill_vm" else self.suspend_processes([pid], min(seconds, 16))
        elif kind == "crash_host":
            self.restart_node(host, seconds, host.crash_host)
        elif kind == "crash_host_confirmed":
            body = {"incarnation": cluster.get_host(host.name).get("incarnation", 0)}

            def confirm_loss():
                return cluster.call_api("POST", f"hosts/{host.name}/confirm-lost", body, 2).status == 200

            def crash_and_confirm():
                host.crash_host()
                self.record_attempt(kind, wait_until(confirm_loss, 15, 0.3))

            self.restart_node(host, 1, crash_and_confirm)
            threading.Timer(rng.uniform(0, 8), confirm_loss).start()
        elif kind == "crash_host_empty_disk":
            self.restart_node(host, 1, lambda: (host.crash_host(), host.erase_data()))
        elif kind == "empty_disk_live_vms":
            self.restart_node(host, 0.2, host.erase_data)
        elif kind == "old_host_disk":
            copy_directory = cluster.directory / f"copy-{host.name}"
            subprocess.run(
                ["cp", "-a", "--sparse=always", f"{host.data_directory}/.", copy_directory], capture_output=True
            )
            time.sleep(4)
            argv = ["cp", "-a", f"{copy_directory}/.", f"{host.data_directory}/."]
            fault["start"] = time.monotonic()
            self.restart_node(host, 0, lambda: (host.erase_data(), subprocess.run(argv, capture_output=True)))
            shutil.rmtree(copy_directory)
        elif kind == "damage_cache":
            damaged_count = 0
            for path in [path for path in (host.data_directory / "cache").rglob("*") if path.is_file()]:
                try:
                    with open(path, "r+b") as file:
                        file.seek(rng.randint(0, path.stat().st_size))
                        file.truncate() if rng.random() < 0.3 else file.write(rng.randbytes(5000))
                    damaged_count += 1
                except OSError:
                    pass
            self.record_attempt(kind, damaged_count)
        elif kind == "stall_host_disk":
            stall_volume(host, min(seconds, 30))
        elif kind == "fill_host_disk":
            self.record_attempt(kind, fill_volume(host, min(seconds, 30)))
        elif kind == "partition_host":
            self.disturb_links(host.proxies, "both", seconds)
        elif kind in ("block_replies", "block_requests", "reset_host_links", "delay_host_links"):
            self.disturb_links(links, kind.removeprefix("block_").removesuffix("_host_links"), seconds)
        elif kind in ("partition_host_from_one", "partition_host_from_two"):
            self.disturb_links(rng.sample(links, 1 + kind.endswith("two")), rng.choice(["both", "replies"]), seconds)
        elif kind == "partition_host_store":
            self.disturb_links(
                [host.store_proxy], rng.choice(["both", "replies", "requests", "reset"]), min(seconds, 16)
            )
        else:
            assert kind in VM_FAULTS, f"fault {kind} is not implemented"

    def inject_cluster_fault(self, kind, node):
        cluster, rng, seconds = self.cluster, self.rng, self.select_duration()
        ports = [peer.port for peer in cluster.coordinators]
        peer_links = [it for it in node.proxies if it.source in cluster.coordinators and it.target_port in ports]
        if kind in ("kill_coordinator", "terminate_coordinator"):
            self.restart_node(
                node, rng.uniform(0, 3), signal_number=signal.SIGKILL if kind[0] == "k" else signal.SIGTERM
            )
        elif kind == "stop_coordinator":
            self.suspend_processes([node.process.pid], seconds)
        elif kind == "stall_coordinator_disk":
            stall_volume(node, min(seconds, 30))
        elif kind == "stop_two_coordinators":
            self.suspend_processes([peer.process.pid for peer in rng.sample(cluster.coordinators, 2)], seconds)
        elif kind == "empty_coordinator":
            self.restart_node(node, 0.3, node.erase_data)
        elif kind == "old_coordinator_disk":
            copy_directory = cluster.directory / "copy-coordinator"
            send_signal(node.process.pid, signal.SIGSTOP)
            time.sleep(0.05)
            shutil.copytree(node.data_directory, copy_directory)
            send_signal(node.process.pid, signal.SIGCONT)
            time.sleep(3)
            self.restart_node(
                node, 0, lambda: (shutil.rmtree(node.data_directory), copy_directory.rename(node.data_directory))
            )
        elif kind == "kill_all_coordinators":
            for peer in cluster.coordinators:
                peer.stop_process()
            time.sleep(rng.choice([0, seconds]))
            for peer in cluster.coordinators:
                peer.start_process()
        elif kind == "isolate_coordinator":
            self.disturb_links(node.proxies, "both", seconds)
        elif kind in ("partition_coordinator", "reset_peer_links"):
            self.disturb_links(peer_links, "both" if kind[0] == "p" else "reset", seconds)
        elif kind in ("block_peer_inbound", "block_peer_outbound"):
            links = [it for it in peer_links if (it.source is node) == kind.endswith("outbound")]
            self.disturb_links(links, rng.choice(["both", "replies"]), seconds)
        elif kind == "cut_one_peer_link":
            peer = rng.choice([it for it in cluster.coordinators if it is not node])
            self.disturb_links([it for it in peer_links if it in peer.proxies], "both", seconds)
        elif kind == "kill_store":
            self.restart_node(cluster.store, rng.uniform(0, 3))
        elif kind == "stop_store":
            self.suspend_processes([cluster.store.process.pid], rng.uniform(1, 5))
        else:
            changes = {
                "store_errors": dict(error_probability=0.3),
                "store_outage": dict(error_probability=1.0),
                "store_slow": dict(upload_bandwidth="300kB", download_bandwidth="1MB"),
            }[kind]
            cluster.set_store_profile(**{**self.run.store_profile, **changes})
            time.sleep(rng.uniform(2, 6))
            cluster.set_store_profile(**self.run.store_profile)
        for peer in cluster.coordinators:
            if not peer.wait_until_ready():
                self.recorder.record_event(
                    kind="violation", rule="replica_not_ready", detail=f"{peer.name} 30 s after {kind}"
                )

    def damage_object(self, kind, fault):
        """Remove, truncate or change stored objects, and put them back later."""
        rng, cluster = self.rng, self.cluster
        paths = cluster.list_objects("templates" if kind == "damage_template" else "sessions")
        paths = [it for it in paths if it not in self.run.damaged_paths]
        originals = {}
        for path in rng.sample(paths, min(len(paths), 1 if kind == "damage_template" else rng.choice([1, 4, 12]))):
            with contextlib.suppress(OSError, ValueError):
                data, mode = path.read_bytes(), rng.choice(["remove", "truncate", "change", "change"])
                offset = rng.randrange(len(data))
                self.run.damaged_paths.add(path)
                originals[path] = data
                fault.setdefault("objects", []).append([path.name, mode])
                if mode == "remove":
                    path.unlink()
                    continue
                with open(path, "r+b") as file:
                    file.seek(offset)
                    file.truncate() if mode == "truncate" else file.write(bytes([data[offset] ^ 0xFF]))
        self.record_attempt(kind, originals)
        if rng.random() < 0.5:
            self.request_verifications()
        time.sleep(rng.choice([0.5, 2, 6, 12]))
        for path, data in originals.items():
            temporary_path = cluster.directory / f"repair-{rng.getrandbits(48)}"
            temporary_path.write_bytes(data)
            temporary_path.replace(path)
            self.run.damaged_paths.discard(path)
            self.run.repaired_paths.add(path)

    def request_verifications(self):
        statuses = set()
        for session in self.cluster.call_api("GET", "sessions?limit=1000", None, 2).json.get("sessions", []):
            if session["saved_snapshot"] and self.rng.random() < 0.7:
                statuses.add(self.cluster.call_api("POST", f"sessions/{session['id']}/verify", {}, 0.3).status)
        # A verification continues after its request has timed out, with status 0.
        self.record_attempt("request_verification", any(it < 300 for it in statuses))
        if self.rng.random() < 0.3:
            self.cluster.call_api("POST", "templates/base/report-damage", {}, 1)

    def set_latency(self, proxies, round_trips):
        assert {type(it) for it in proxies} == {LatencyProxy}, f"{proxies} cannot add latency"
        latency = self.rng.choice(round_trips) / 2
        for proxy in proxies:
            proxy.latency = latency
        time.sleep(self.rng.uniform(4, 16))
        for proxy in proxies:
            proxy.latency = 0

    def partition_hosts(self):
        """Partition two or three hosts until about host_lost_timeout."""
        lease, lost = self.run.settings["lease"], self.run.settings["lost"]
        hosts, start = self.rng.sample(list(self.cluster.hosts.values()), self.rng.choice([2, 3])), time.monotonic()
        seconds = self.rng.choice([lease + self.rng.uniform(0, 1.5), lost + self.rng.uniform(-0.5, 3)])
        self.disturb_links(
            [proxy for host in hosts for proxy in host.proxies], self.rng.choice(["both", "both", "replies"]), seconds
        )
        for host in hosts:
            self.recorder.record_event(
                kind="fault", fault="partition_host", node=host.name, start=start, end=time.monotonic()
            )
        time.sleep(2)

    def restore_backup(self):
        """Take a backup, and restore it or, with --older-backups, any earlier one."""
        cluster, run = self.cluster, self.run
        path = cluster.directory / f"backup-{len(run.backups)}"
        if not self.record_attempt("restore_backup", cluster.run_cli("fleet", "backup", path).returncode == 0):
            return
        run.backups.append(path)
        time.sleep(self.rng.uniform(3, 14))
        path, start = self.rng.choice(run.backups) if run.options.older_backups else path, time.monotonic()
        for node in cluster.coordinators:
            node.stop_process()
        for node in cluster.coordinators:
            node.erase_data()
            node.start_process("--restore", path)

        def is_recovered():
            # Agents exit after a restore, and the documented unit restarts them.
            for host in cluster.hosts.values():
                if run.node_locks[host.name].acquire(blocking=False):
                    if not host.is_running():
                        host.start_process()
                    run.node_locks[host.name].release()
            hosts = cluster.call_api("GET", "hosts", None, 1).json.get("hosts", [])
            is_leased = len(hosts) == len(cluster.hosts) and all(
                it["state"] in ("ready", "draining", "drained") for it in hosts
            )
            return is_leased and cluster.call_api("GET", "sessions", None, 1).status == 200

        if not wait_until(is_recovered, 120, 0.3):
            self.recorder.record_event(kind="violation", rule="replica_not_ready", detail="120 s after restore_backup")
        self.recorder.record_event(
            kind="fault", fault="restore_backup", node="coordinators", start=start, end=time.monotonic()
        )
        time.sleep(6)

    def inject_device_fault(self, kind):
        name, disk = self.rng.choice(list(self.run.disks.items()))
        host = self.cluster.hosts[name]
        with self.run.node_locks[name]:
            start = time.monotonic()
            if kind == "fail_host_writes":
                with disk.fail_writes():
                    time.sleep(self.rng.uniform(0.5, 7))
                time.sleep(self.rng.uniform(0, 4))
            # The file system may be read-only now, so the operator reboots the machine.
            cut_power([host], [disk])
            host.start_process()
            host.wait_until_ready()
            self.recorder.record_event(
                kind="fault", fault="crash_host", cause=kind, node=name, start=start, end=time.monotonic()
            )

    def migrate_sessions(self):
        """Migrate active sessions for 3 s. No fault is recorded, because a migration excuses no loss."""
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            node = self.rng.choice(self.cluster.coordinators)
            sessions = self.cluster.call_api("GET", "sessions?state=active", None, 2, node).json.get("sessions")
            if sessions:
                session = self.rng.choice(sessions)
                body = {"epoch": session["epoch"], "host": self.rng.choice([None, *self.cluster.hosts])}
                response = self.cluster.call_api("POST", f"sessions/{session['id']}/migrate", body, 5, node)
                self.record_attempt("migrate", response.status == 200 and response.json["host"] != session["host"])
            time.sleep(0.1)

    def inject_unlocked_fault(self, kind, host):
        """Inject a fault that can overlap any other. Return False if kind is not such a fault."""
        cluster, fault = self.cluster, dict(fault=kind, node="store", start=time.monotonic())
        if kind in ("partition_hosts", "restore_backup", "migrate_sessions", *DEVICE_FAULTS):
            self.inject_device_fault(kind) if kind in DEVICE_FAULTS else getattr(self, kind)()
            return True
        if kind in ("damage_object", "damage_template"):
            self.damage_object(kind, fault)
        elif kind == "request_verification":
            self.request_verifications()
        elif kind == "corrupt_store_reads":
            previous_count, host.store_proxy.is_corrupting = host.store_proxy.corrupted_count, True
            time.sleep(self.rng.uniform(1, 8))
            host.store_proxy.is_corrupting = False
            self.record_attempt(kind, host.store_proxy.corrupted_count > previous_count)
        elif kind == "slow_host_links":
            fault["node"] = host.name
            self.set_latency(host.proxies, [0.2, 0.8, 1.5, self.run.settings["lease"] * 0.35])
        elif kind == "slow_store_link":
            self.set_latency([host.store_proxy], [0.1, 0.5, 2])
        elif kind == "slow_peer_links":
            fault["node"], ports = "coordinators", [node.port for node in cluster.coordinators]
            nodes = self.rng.sample(cluster.coordinators, self.rng.choice([1, 3]))
            links = [
                it
                for node in nodes
                for it in node.proxies
                if it.source in cluster.coordinators and it.target_port in ports
            ]
            self.set_latency(links, [0.1, 0.4, 1])
        else:
            return False
        self.recorder.record_event(kind="fault", end=time.monotonic(), **fault)
        return True

    def inject_faults(self, kinds, deadline):
        cluster, rng = self.cluster, self.rng
        while time.monotonic() < deadline:
            time.sleep(max(0, min(rng.uniform(0, 2) * self.run.options.fault_gap, deadline - time.monotonic())))
            kind, host = rng.choice(kinds), rng.choice(list(cluster.hosts.values()))
            if time.monotonic() >= deadline:
                break
            if kind == "drain":
                self.change_drain(host.name, "drain")
                wait_until(lambda: cluster.is_host_drained(host.name), rng.choice([0.05, 0.5, 12]), 0.05)
                time.sleep(rng.choice([0, 1]))
                self.change_drain(host.name, "undrain")
                continue
            if self.inject_unlocked_fault(kind, host):
                continue
            node = host
            if kind not in HOST_FAULTS + VOLUME_FAULTS:
                leader_id = cluster.call_api("GET", "cluster", None, 2).json.get("leader") or 1
                node = cluster.coordinators[leader_id - 1] if rng.random() < 0.5 else rng.choice(cluster.coordinators)
            if not self.run.node_locks[node.name].acquire(timeout=0.1):
                continue
            fault = dict(fault=kind, node="store" if kind in STORE_FAULTS else node.name, start=time.monotonic())
            try:
                self.inject_host_fault(kind, node, fault) if node is host else self.inject_cluster_fault(kind, node)
            finally:
                self.run.node_locks[node.name].release()
            # A recorded fault excuses failed requests.
            if kind in VM_FAULTS and "session" not in fault:
                continue
            self.recorder.record_event(kind="fault", end=time.monotonic(), **fault)


def list_sessions(cluster):
    response = wait_until(lambda: (reply := cluster.call_api("GET", "sessions?limit=1000")).status == 200 and reply, 30)
    assert response, "GET /v1/sessions failed for 30 s"
    return response.json["sessions"]


def audit_cluster(run, recorder, processes):
    cluster = run.cluster

    def require_condition(predicate, timeout, rule, describe):
        start = time.monotonic()
        if not wait_until(predicate, timeout, 0.3):
            recorder.record_event(kind="violation", rule=rule, detail=str(describe())[:1500])
        print(f"{rule}: waited {time.monotonic() - start:.1f} s")

    def list_unsettled():
        return [summarize_session(it) for it in list_sessions(cluster) if it["state"] not in ("active", "idle", "dead")]

    def list_resources():
        vms = [it for host in cluster.hosts.values() for it in list_vm_sessions(host).values()]
        directories = [str(it) for host in cluster.hosts.values() for it in host.data_directory.glob("vms/*/*")]
        # The store does not list a file that a repair wrote after the object was deleted.
        return (
            [path.name for path in cluster.list_objects("sessions") if path not in run.repaired_paths]
            + vms
            + directories
        )

    run.stop_event.set()
    recorder.record_event(kind="end_of_load", start=time.monotonic())
    for node in cluster.nodes:
        if not node.is_running():
            Injector(run, recorder, 0).restart_node(node, 0)
    require_condition(lambda: not list_unsettled(), 45 + run.settings["lost"], "not_settled", list_unsettled)
    for name in cluster.hosts:
        Injector(run, recorder, 0).change_drain(name, "drain")
    require_condition(
        lambda: all(map(cluster.is_host_drained, cluster.hosts)), 45 + run.settings["lost"], "drain_not_finished",
        lambda: (cluster.call_api("GET", "hosts").json, list_unsettled()),
    )  # fmt: skip
    for name in cluster.hosts:
        Injector(run, recorder, 0).change_drain(name, "undrain")
    cluster.set_store_profile()
    run.audit_event.set()
    wait_until(lambda: not any(process.is_alive() for process in processes), 340)
    assert {process.exitcode for process in processes} == {0}, f"exit codes: {[it.exitcode for it in processes]}"
    for session in list_sessions(cluster) if run.backups else []:
        if session["state"] == "dead":  # The checker reports the deleted sessions that a restore has revived.
            cluster.call_api("DELETE", f"sessions/{session['id']}")
    if (result := cluster.verify_fleet()).returncode:
        recorder.record_event(kind="violation", rule="fleet_verify", detail=(result.stdout + result.stderr)[:1500])
    for session in list_sessions(cluster):
        cluster.call_api("DELETE", f"sessions/{session['id']}")
    require_condition(lambda: not list_resources(), 30, "leak", list_resources)
    for node in cluster.nodes:
        if not node.is_running():
            recorder.record_event(kind="violation", rule="node_exited", detail=node.name)
        for line in [it for it in node.log_path.read_text(errors="replace").splitlines() if "panicked" in it][:3]:
            recorder.record_event(kind="violation", rule="panic", detail=f"{node.name}: {line}")


def run_load(options):
    options.output_directory.mkdir(parents=True)
    OPERATION_WEIGHTS["early_rollback"] = options.early_rollback_weight
    if options.drop_packets:
        enter_network_namespace()
    run = Run(options)
    print("settings:", run.settings)
    slot_groups = [range(first, options.sessions, MAX_CLIENT_PROCESSES) for first in range(MAX_CLIENT_PROCESSES)]
    processes = [FORK_CONTEXT.Process(target=run_slots, args=(run, indexes)) for indexes in slot_groups if indexes]
    processes.append(FORK_CONTEXT.Process(target=run_monitor, args=(run,)))
    for process in processes:
        process.start()
    recorder = Recorder(run.directory / "faults.jsonl")
    recorder.record_event(
        kind="settings", start=time.monotonic(), wall_clock_offset=time.time() - time.monotonic(), **run.settings
    )
    deadline = time.monotonic() + options.seconds
    try:
        visibility_task = start_task(require_visible_vm, run.cluster)
        injections = list(enumerate(PROFILES[options.profile]))
        for error in filter(
            None, map_concurrently(lambda it: Injector(run, recorder, it[0]).inject_faults(it[1], deadline), injections)
        ):
            raise error
        if error := visibility_task.result():
            raise error
        audit_cluster(run, recorder, processes)
    finally:
        for path in run.cluster.directory.glob("*.log"):
            shutil.copy(path, run.directory)
    violations, counts = check_directory(run.directory)
    print_report(violations, counts)
    check_equal(len(violations), 0, "violations")
    return (
        f"{len(violations)} violations, {counts['verified_reads']} reads verified, "
        f"{counts['faults']} faults, seed {options.seed}"
    )


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seconds", type=int, help="duration of the fault injection")
parser.add_argument("--seed", type=int, default=random.randrange(10**6))
parser.add_argument("--profile", choices=PROFILES, default="mixed")
parser.add_argument("--output-directory", type=Path, required=True, help="new directory for the history and the logs")
parser.add_argument("--sessions", type=int, default=9, help="number of concurrent sessions")
parser.add_argument("--store", choices=STORE_PROFILES, help="the default depends on the seed")
parser.add_argument("--fault-gap", type=float, default=3, help="mean seconds between two faults of one injector")
parser.add_argument("--delay-factor", type=float, default=1, help="multiplies the delay between a client's requests")
parser.add_argument(
    "--timeouts", type=float, nargs=4, default=[5, 3, 8, 14], metavar=("IDLE", "SUSPECT", "LEASE", "LOST")
)
parser.add_argument(
    "--abandon-probability", type=float, default=0.03, help="share of calls with a timeout of at most 20 ms"
)
parser.add_argument("--max-requests", type=int, help="the coordinators' limit; hosts get a quarter")
parser.add_argument(
    "--drop-packets", action="store_true", help="partition with nft in a new network namespace; needs root"
)
parser.add_argument("--clients", type=int, default=4, help="maximum number of clients of one session")
parser.add_argument("--command-factor", type=float, default=1, help="multiplies the share of lifecycle commands")
parser.add_argument("--template-share", type=float, default=0.5, help="share of sessions with a template")
parser.add_argument("--rollback-probability", type=float, help="probability that a client accepts an offered rollback")
parser.add_argument(
    "--early-rollback-weight", type=float, default=0, help="weight of allow_rollback resumes that no 409 preceded"
)
parser.add_argument("--older-backups", action="store_true", help="restore any earlier backup instead of the latest")
parser.add_argument("--sweep-interval", default="4s")
parser.add_argument("--default-timeouts", action="store_true")
arguments = parser.parse_args()
run_case(lambda: run_load(arguments), timeout=arguments.seconds + (2000 if arguments.default_timeouts else 700))
