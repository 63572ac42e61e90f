#!/usr/bin/env python3
"""The eviction of a guest that has suspended to RAM must save a snapshot that can be resumed.

Steps: write and sync a file, and checkpoint. As root, run `rtcwake -m mem -s 20`, which suspends the guest and wakes it
after 20 s. Evict the session while it is suspended, resume it and read the file. The result depends on a race in QEMU,
so this is repeated with new sandboxes, at most 30 times and for at most 100 s. After a failure, evict and resume once
more, with allow_rollback.
Expected: the file is read. The guest may refuse the suspension, continue, or boot again from its disk.
Options: --control sets the alarm to 2 s, and evicts after it has woken the guest.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case
from harness.guests_support import describe_session, read_with_rollback, start_root_command
from harness.qemu_support import NO_CHECKPOINT_FLAGS

IS_CONTROL = "--control" in sys.argv
ALARM_SECONDS = 2 if IS_CONTROL else 20
MAX_ATTEMPT_COUNT = 10 if IS_CONTROL else 30


def check_suspended_guest():
    cluster = QemuCluster(host_flags=f"{NO_CHECKPOINT_FLAGS} --eviction-grace-period 100ms")
    deadline = time.monotonic() + 100
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        sandbox = Sandbox.create(timeout=600)
        session_id = sandbox.sandbox_id
        sandbox.commands.run("echo work > saved && sync && /usr/sbin/rtcwake --version")
        cluster.checkpoint_session(session_id)
        start_root_command(sandbox, f"rtcwake -m mem -s {ALARM_SECONDS}", delay_seconds=0.3)
        time.sleep(8 if IS_CONTROL else 2.5)
        cluster.evict_session(session_id)
        print(f"after eviction {attempt_count}: {describe_session(cluster, session_id)}")
        output = read_with_rollback(cluster, sandbox, "cat saved", ALARM_SECONDS + 20)
        if output != "work\n":
            cluster.evict_session(session_id)
            print(f"resume with allow_rollback: {cluster.accept_rollback(session_id).status}")
            output = read_with_rollback(cluster, sandbox, "cat saved", 30)
        if not check_equal(output, "work\n", "the synced file") or time.monotonic() > deadline:
            break
        if attempt_count < MAX_ATTEMPT_COUNT:
            sandbox.kill()
    return (
        f"after {attempt_count} evictions: {describe_session(cluster, session_id)}, "
        f"fleet verify: exit code {cluster.verify_fleet().returncode}"
    )


run_case(check_suspended_guest, 240)
