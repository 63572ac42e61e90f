#!/usr/bin/env python3
"""The changelog's upgrade must keep stand-in sessions of every state, templates and backups.

Needs RELEASED_PROGRAM, the binary of 9804ebf or 0dd6cdd.
Steps: with that binary, create sessions in every state. Follow steps 1 to 6 of the changelog, and write to each session
after each stage. Then restore the backup of step 6, and that of step 1.
Expected: each session has every acknowledged write, its metadata, template and idle timeout. The upgrade causes no
rollback, and deleted sessions stay deleted.
With --long-stop the nodes are stopped for longer than --host-lost-timeout. With --roll-first no request precedes
step 4. With --control the cluster runs the present binary from the start.
"""

import os
import random
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, read_arguments, run_case, send_signal, start_task, wait_until
from harness.operator_support import IS_CONTROL, install_binary
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import HostSupervisor, restore_backup, write_backup
from harness.runner import BINARY
from harness.upgrade_support import check_fleet, list_vm_pids, replace_nodes, roll_fleet, stage_binary

TIMEOUT_FLAGS = "--suspect-timeout 5s --lease-duration 12s --host-lost-timeout 30s --idle-timeout 1h"
DEVICES, DEVICE_BYTES = ("memory", "disk"), 4 * MIB
STABLE_FIELDS = ("metadata", "template", "memory_bytes", "disk_bytes", "idle_timeout_seconds")


class SessionModel:
    """The expected contents and fields of each live session."""

    def __init__(self, cluster):
        self.cluster, self.contents, self.fields = cluster, {}, {}
        self.templates = {None: dict.fromkeys(DEVICES, bytes(DEVICE_BYTES))}

    def build_template(self, name):
        self.templates[name], arguments = {device: os.urandom(DEVICE_BYTES) for device in DEVICES}, []
        for device, image in self.templates[name].items():
            path = self.cluster.directory / f"{name}.{device}"
            path.write_bytes(image)
            arguments += [f"--{device}-image", path, f"--{device}", DEVICE_BYTES]
        self.cluster.build_template(name, *arguments)

    def create_session(self, session_id, template=None):
        source = {"template": template} if template else {"memory_bytes": DEVICE_BYTES, "disk_bytes": DEVICE_BYTES}
        self.cluster.create_session(session_id, metadata={"owner": session_id}, **source)
        response = self.cluster.send_command(session_id, "idle-timeout", {"seconds": 7200})
        assert response.status == 200, f"idle-timeout of {session_id}: {response}"
        self.fields[session_id] = {name: response.json[name] for name in STABLE_FIELDS}
        self.contents[session_id] = {device: bytearray(image) for device, image in self.templates[template].items()}
        self.write_random_ranges(session_id)

    def write_random_ranges(self, session_id, length=300_001):
        for device, image in self.contents[session_id].items():
            offset, data = random.randrange(DEVICE_BYTES - length), os.urandom(length)
            response = self.cluster.call_api("PUT", f"sessions/{session_id}/guest/{device}?offset={offset}", data)
            assert response.status == 200, f"write to {session_id}: {response}"
            image[offset : offset + length] = data

    def check_sessions(self, stage):
        """Compare all bytes and fields of each session, and write to those that agree."""
        problems = {}
        for session_id, images in self.contents.items():
            for device, image in images.items():
                path = f"sessions/{session_id}/guest/{device}?offset=0&length={DEVICE_BYTES}"
                if (response := self.cluster.call_api("GET", path)).body != image:
                    problems[session_id] = response
            if session_id not in problems:
                self.write_random_ranges(session_id)
            session = self.cluster.get_session(session_id)
            if (fields := {name: session.get(name) for name in STABLE_FIELDS}) != self.fields[session_id]:
                problems[session_id] = fields
        check_that(not problems, f"{stage}: {len(self.contents)} sessions are intact", problems or "")


def create_on_host(model, host_name, *session_ids):
    other_names = model.cluster.hosts.keys() - {host_name}
    ready_names = [name for name in other_names if model.cluster.get_host(name)["state"] == "ready"]
    for name in ready_names:
        model.cluster.set_draining(name, True)
    for session_id in session_ids:
        model.create_session(session_id)
    for name in ready_names:
        model.cluster.set_draining(name, False)


def kill_vm(cluster, session_id):
    for pid in cluster.hosts[cluster.get_session(session_id)["host"]].list_vms():
        if f"/{session_id}/" in read_arguments(pid)[-1]:
            send_signal(pid, signal.SIGKILL)
    assert cluster.wait_for_state(session_id, ["idle", "dead"]), f"the VM of {session_id} has not exited"


def create_settled_sessions(model):
    """Create the sessions whose states last. Return the intact objects of the session `corrupt`, by path."""
    cluster = model.cluster
    cluster.set_draining("host-5", True)
    create_on_host(model, "host-3", "host-lost", "host-lost-saved")
    cluster.checkpoint_session("host-lost-saved")
    model.write_random_ranges("host-lost-saved")
    cluster.hosts["host-3"].stop_process()
    assert wait_until(lambda: cluster.get_host("host-3")["state"] != "ready", 30), "host-3 is still ready"
    model.build_template("released")
    for template in (None, "released"):
        for kind in ("unsaved", "checkpointed", "idle", "resumed"):
            session_id = f"{kind}-{template or 'empty'}"
            model.create_session(session_id, template)
            for _ in range(0 if kind == "unsaved" else 3):
                (cluster.checkpoint_session if kind == "checkpointed" else cluster.evict_session)(session_id)
                model.write_random_ranges(session_id)
            if kind == "idle":
                cluster.evict_session(session_id)
    for session_id in ("unreachable", "evicting", "resuming", "loading", "corrupt", "deleted", "late-deleted"):
        model.create_session(session_id)
        model.write_random_ranges(session_id, 3 * MIB)
        cluster.evict_session(session_id)
    for _ in range(4):  # This shrinks the working set, for which a resume waits.
        model.write_random_ranges("loading", 1)
        cluster.evict_session("loading")
    cluster.resume_session("evicting", host="host-1")
    for session_id in ("exited", "exited-saved"):
        model.create_session(session_id)
    cluster.checkpoint_session("exited-saved")
    for session_id in ("exited", "exited-saved"):
        kill_vm(cluster, session_id)
    assert cluster.call_api("DELETE", "sessions/deleted").status == 204, "the delete failed"
    for session_id in ("exited", "deleted", "late-deleted"):
        del model.contents[session_id]
    cluster.set_draining("host-5", False)
    return {path: path.read_bytes() for path in cluster.list_objects("corrupt")}


def start_transitions(model, damaged_objects):
    """Leave one session each `dead` with snapshot_corrupt, unreachable, loading its pages, evicting and resuming."""
    cluster = model.cluster
    for path, data in damaged_objects.items():
        path.write_bytes(data[:64] + bytes(byte ^ 1 for byte in data[64:128]) + data[128:])
    cluster.send_command("corrupt", "resume", {"host": "host-5"})
    assert cluster.wait_for_state("corrupt", ["dead"]), f"not dead: {cluster.get_session('corrupt')}"
    cluster.resume_session("unreachable", host="host-4")
    model.write_random_ranges("unreachable")
    assert cluster.wait_for_state("host-lost", ["dead"]), "host-lost is not dead"
    cluster.hosts["host-4"].stop_process()
    assert cluster.wait_for_state("unreachable", ["unreachable"]), "the lease of host-4 has not expired"
    model.write_random_ranges("evicting", 3 * MIB)
    cluster.set_store_profile(upload_bandwidth=300_000, download_bandwidth=300_000)
    cluster.resume_session("loading", host="host-5")
    cluster.send_command("evicting", "evict")
    cluster.hosts["host-2"].store_proxy.is_blocked = True
    cluster.hosts["host-2"].stop_process(signal.SIGTERM)
    start_task(cluster.send_command, "resuming", "resume", {"host": "host-2"})
    assert cluster.wait_for_state("resuming", ["resuming"]), "no session is resuming"


def list_states(cluster):
    sessions = cluster.call_api("GET", "sessions?limit=1000").json["sessions"]
    return {session["id"]: session["dead_reason"] or session["state"] for session in sessions}


def check_restore(model, backup_path):
    cluster, stage = model.cluster, f"restore of {backup_path.name}"
    restore_backup(cluster, backup_path, ["host-6"])
    statuses = {session_id: cluster.accept_rollback(session_id) for session_id in model.contents}
    check_equal({key: value for key, value in statuses.items() if value.status != 200}, {}, f"{stage}: refusals")
    model.check_sessions(stage)
    states = list_states(cluster)
    check_equal([states["deleted"], states["late-deleted"]], ["deleted"] * 2, f"{stage}: the deleted sessions")
    check_fleet(cluster, stage)


def check_upgrade():
    install_binary(BINARY if IS_CONTROL else os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(6, TIMEOUT_FLAGS, NO_CHECKPOINT_FLAGS, proxy_store=True)
    cluster.set_draining("host-6", True)
    model = SessionModel(cluster)
    damaged_objects = create_settled_sessions(model)
    released_backup_path = stage_binary(cluster)
    assert cluster.call_api("DELETE", "sessions/late-deleted").status == 204, "the delete failed"
    start_transitions(model, damaged_objects)
    print("before the upgrade:", list_states(cluster))

    cluster.hosts["host-2"].store_proxy.is_blocked = False
    replace_nodes(cluster, cluster.nodes[1:], 35 if "--long-stop" in sys.argv else 0)
    cluster.set_store_profile()
    HostSupervisor(cluster)
    for path, data in damaged_objects.items():
        path.write_bytes(data)
    if "--roll-first" in sys.argv:
        roll_fleet(cluster)
    for session_id in ("host-lost", "unreachable", "resuming"):
        check_that(cluster.wait_for_state(session_id, ["active", "idle"]), f"{session_id} has settled")
    print("after the upgrade:", list_states(cluster))
    check_equal(cluster.read_disk("exited-saved", 1).json.get("code"), "rollback_required", "the exited VM's session")
    check_equal(cluster.accept_rollback("exited-saved").status, 200, "its rollback")
    check_equal(cluster.send_command("corrupt", "resume", {}).status, 200, "the resume of the repaired snapshot")
    model.check_sessions("step 3")
    former_pids = list_vm_pids(cluster)
    roll_fleet(cluster)
    check_equal(list_vm_pids(cluster) & former_pids, set(), "the former VM processes after step 4")
    check_that(cluster.is_host_drained("host-6"), "the drained host stays drained")
    model.build_template("present")
    for template in (None, "released", "present"):
        model.create_session(f"new-{template or 'empty'}", template)
    present_backup_path = write_backup(cluster, "present.bin")
    model.check_sessions("step 6")
    rolled_back_ids = [key for key in model.contents if cluster.get_session(key)["rollback_count"]]
    check_equal(rolled_back_ids, ["exited-saved"], "sessions with a rollback")
    check_equal(list_states(cluster)["exited"], "vm_exited", "the session whose VM exited unsaved")
    check_fleet(cluster, "step 6")
    for backup_path in (present_backup_path, released_backup_path):
        check_restore(model, backup_path)
    roll_fleet(cluster)
    model.check_sessions("the last roll")


run_case(check_upgrade, 600)
