#!/usr/bin/env python3
"""A guest that halts must boot again or exit, so that its saved files stay reachable.

Steps: write and sync a file, and checkpoint. As root, call reboot(RB_HALT_SYSTEM), which is what `halt -f` does.
Read the file, with a timeout of 60 s. If that fails, evict the session, resume it with allow_rollback, and read again.
Expected: the file is read, after a boot or after a rollback that the session asks for.
Options: --control calls reboot(RB_POWER_OFF) instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case
from harness.guests_support import describe_session, read_with_rollback, start_root_command
from harness.qemu_support import NO_CHECKPOINT_FLAGS

RB_HALT_SYSTEM, RB_POWER_OFF = 0xCDEF0123, 0x4321FEDC


def check_halted_guest():
    cluster = QemuCluster(host_flags=f"{NO_CHECKPOINT_FLAGS} --eviction-grace-period 100ms")
    sandbox = Sandbox.create(timeout=600)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("echo work > saved && sync")
    cluster.checkpoint_session(session_id)
    command = RB_POWER_OFF if "--control" in sys.argv else RB_HALT_SYSTEM
    start_root_command(sandbox, f"python3 -c 'import ctypes; ctypes.CDLL(None).reboot(ctypes.c_uint({command}))'")
    time.sleep(8)
    output = read_with_rollback(cluster, sandbox, "cat saved", 60)
    if output != "work\n" and cluster.get_session(session_id)["rollback_required"]:
        output = read_with_rollback(cluster, sandbox, "cat saved", 30)
    if not check_equal(output, "work\n", "the file after the halt"):
        print(f"after the halt: {describe_session(cluster, session_id)}")
        cluster.evict_session(session_id)
        print(f"resume with allow_rollback: {cluster.accept_rollback(session_id).status}")
        check_equal(read_with_rollback(cluster, sandbox, "cat saved", 30), "work\n", "the file after an eviction")
    return describe_session(cluster, session_id)


run_case(check_halted_guest)
