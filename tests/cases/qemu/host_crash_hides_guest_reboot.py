#!/usr/bin/env python3
"""A snapshot that follows a guest's reboot must not be recorded without that reboot.

Steps: start a process, write a file in /dev/shm, and checkpoint. Block the host's messages to the coordinators. Panic
the guest's kernel, and wait for its boot. Evict the session, and wait until the host has stored the final snapshot.
Crash the host, end the partition, start the host again, and resume.
Expected: the guest has the checkpointed memory, or `reboot_count` shows the loss.
With --control the partition ends without the crash. With --background it blocks both directions, a background
checkpoint replaces the eviction, and the resume accepts the rollback. With --unrecorded the crash also loses the host's
snapshot.json and all replicas restart, so that only their search of the store finds that checkpoint.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, get_stdout, run_case, wait_until
from harness.guests_support import describe_session, start_root_command

IS_CONTROL, IS_UNRECORDED = "--control" in sys.argv, "--unrecorded" in sys.argv
IS_BACKGROUND = IS_UNRECORDED or "--background" in sys.argv
READ_COMMAND = "echo memory=$(cat /dev/shm/file) processes=$(pgrep -c -x sleep)"


def check_reboot_count():
    flags = f"--checkpoint-idle-delay {5 * IS_BACKGROUND}s --checkpoint-interval 0s"
    cluster = QemuCluster(host_count=1, memory="256MiB", proxy_nodes=True, host_flags=flags)
    host, sandbox = cluster.hosts["host-1"], Sandbox.create(timeout=600)
    session_id, is_partitioned = sandbox.sandbox_id, True
    sandbox.commands.run("setsid sleep 9999 >/dev/null 2>&1 & echo saved > /dev/shm/file")
    expected_output = sandbox.commands.run(READ_COMMAND).stdout
    cluster.checkpoint_session(session_id)
    session = cluster.get_session(session_id)
    start_root_command(sandbox, "echo c > /proc/sysrq-trigger", 2)
    healed_event = threading.Event()

    def drop_chunk(_chunk):
        if is_partitioned:
            healed_event.wait()
            raise ConnectionResetError()

    for proxy in (it for it in host.proxies if it.source is host):
        proxy.request_observer, proxy.is_reply_blocked = drop_chunk, IS_BACKGROUND
    time.sleep(6)

    def is_booted():
        return cluster.call_guest(session, "GET", "files?path=/dev/shm/file", None, 5).status == 404

    assert wait_until(is_booted, 80, 0.5), "the guest has not rebooted after 80 s"

    def list_manifests():
        return {it.name for it in cluster.list_objects(session_id) if "manifest" in it.name}

    earlier_manifests = list_manifests()
    if not IS_BACKGROUND:
        assert cluster.send_command(session_id, "evict").status == 202
    assert wait_until(lambda: list_manifests() - earlier_manifests, 60), f"no new manifest: {earlier_manifests}"
    time.sleep(2)
    if not IS_CONTROL:
        host.crash_host()
        if IS_UNRECORDED:
            next(host.data_directory.rglob("snapshot.json")).unlink()
            for node in cluster.coordinators:
                node.stop_process()
            for node in cluster.coordinators:
                node.start_process()
            assert all(node.wait_until_ready() for node in cluster.coordinators), "a replica is not ready"
    is_partitioned = False
    healed_event.set()
    for proxy in host.proxies:
        proxy.is_reply_blocked = False
    if not IS_CONTROL:
        host.start_process()
    assert cluster.wait_for_state(session_id, ["active" if IS_CONTROL and IS_BACKGROUND else "idle"], 60)
    time.sleep(5)
    print("before the resume:", describe_session(cluster, session_id))
    requires_rollback = cluster.get_session(session_id)["rollback_required"]
    cluster.accept_rollback(session_id) if requires_rollback else cluster.resume_session(session_id)
    output, session = get_stdout(sandbox, READ_COMMAND), cluster.get_session(session_id)
    assert isinstance(output, str), repr(output)
    figure = f"{output.strip()!r}, reboot_count={session['reboot_count']}, rollback_count={session['rollback_count']}"
    check_that(
        output == expected_output or session["reboot_count"] > 0,
        f"expected {expected_output.strip()!r} or a counted reboot",
        figure,
    )
    return figure


run_case(check_reboot_count, 400)
