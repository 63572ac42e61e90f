#!/usr/bin/env python3
"""A guest that reboots while one of its disk reads is blocked must boot again, and must not block its eviction.

Steps: write a file of random data with O_DIRECT and evict. Flip one bit of that data in the store, and resume on the
other host. Read the file in the background, which blocks on the corrupt disk page. Write and sync another file. Reboot
the guest. Read the other file for up to 45 s, then evict and wait for 45 s. No memory page is damaged.
Expected (sandboxes.md: a guest "boots again from its disk", "A blocked disk request delays a stop by 1 s"): the guest
answers again, and the session becomes idle or dead.
Options: --control does not reboot. With --pins the hosts have the default settings, and the first one loses its disk.
"""

import os
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, capture_result, check_equal, check_that, get_stdout, run_case
from harness.data_support import HAS_PINS
from harness.qemu_support import NO_CHECKPOINT_FLAGS

TIMEOUT = 45
# The guest does not read the file, so it is in neither the guest's memory nor the working set.
WRITE_COMMAND = (
    f"python3 -c 'import random, sys; sys.stdout.buffer.write(random.Random(1).randbytes({32 * MIB}))' | "
    "dd of=/data bs=1M oflag=direct iflag=fullblock status=none && sync"
)
PATTERN = random.Random(1).randbytes(32 * MIB)[16 * MIB :][:32]


def flip_stored_bit(cluster, pattern):
    """Flip one bit of the first byte of each stored occurrence of pattern. Return the number of objects changed."""
    changed_count = 0
    for path in cluster.list_objects():
        if (offset := path.read_bytes().find(pattern)) >= 0:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([pattern[0] ^ 1]), offset)
            changed_count += 1
    return changed_count


def check_reboot_with_blocked_read():
    cluster = QemuCluster(host_flags=NO_CHECKPOINT_FLAGS + ("" if HAS_PINS else " --no-peer-reads --read-back"))
    sandbox = Sandbox.create(timeout=600)
    session_id = sandbox.sandbox_id
    sandbox.commands.run(WRITE_COMMAND, user="root")
    first_host = cluster.get_sandbox_host(sandbox)
    other_host = cluster.get_other_host(first_host.name)
    cluster.evict_session(session_id)
    if HAS_PINS:
        first_host.crash_host()
        first_host.erase_data()
        first_host.start_process()
    assert flip_stored_bit(cluster, PATTERN) == 1, "the pattern is not in exactly one object"
    cluster.resume_session(session_id, host=other_host)
    sandbox.commands.run("setsid cat /data >/dev/null 2>&1 &", user="root")
    time.sleep(5)
    state = sandbox.commands.run("echo work > synced && sync synced . && ps -o stat= -C cat").stdout
    assert state.startswith("D"), f"the read is not blocked: state={state!r}"
    if "--control" not in sys.argv:
        capture_result(sandbox.commands.run, "echo b > /proc/sysrq-trigger", user="root", timeout=3, request_timeout=3)
    output = get_stdout(sandbox, "cat synced", timeout=TIMEOUT, request_timeout=TIMEOUT)
    check_equal(output, "work\n", "the synced file")
    cluster.send_command(session_id, "evict")
    is_settled = cluster.wait_for_state(session_id, ["idle", "dead"], TIMEOUT)
    session = cluster.get_session(session_id)
    check_that(is_settled, "the eviction ends", session["state"])
    return f"state={session['state']}, reboot_count={session['reboot_count']}"


run_case(check_reboot_with_blocked_read, 240)
