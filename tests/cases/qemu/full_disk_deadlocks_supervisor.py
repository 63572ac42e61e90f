#!/usr/bin/env python3
"""A lazy guest must continue, and be saved, once its host's disk has space again.

Steps: in a new sandbox, write a file and start 12 threads that read it with O_DIRECT into new buffers. Fill the host's
file system for 25 s, and then free it. Run a command, and evict the session. All of this happens in the minute after
the VM's first answer, in which the supervisor samples QEMU's page tables.
Expected: the command answers, and the session becomes idle.
Options: --control does not fill the disk. --late fills it after that minute.
The case depends on a race, so it tries up to ATTEMPT_COUNT sandboxes.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, check_that, get_stdout, run_case, wait_until
from harness.guests_support import describe_session, read_wait_channel
from harness.qemu_support import NO_CHECKPOINT_FLAGS, find_vm_processes

FULL_SECONDS = 25
SAMPLING_SECONDS = 60
ATTEMPT_COUNT = 5
PROGRAM = """
import mmap, os, threading, time
descriptor = os.open("data", os.O_RDONLY | os.O_DIRECT)
def read_file():
    buffers = []
    for _ in range(5):
        buffers.append(mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS))
        buffers[-1].madvise(mmap.MADV_HUGEPAGE)
        end_time = time.monotonic() + 4
        while time.monotonic() < end_time:
            os.preadv(descriptor, [buffers[-1]] * 4, 0)
for _ in range(12):
    threading.Thread(target=read_file).start()
    time.sleep(0.1)
open("/dev/shm/ready", "w")
"""


def fill_file_system(path):
    with open(path, "ab", buffering=0) as file:
        for block_bytes in (MIB, 4096):
            with contextlib.suppress(OSError):
                for _ in range(4096):
                    file.write(bytes(block_bytes))


def check_one_sandbox(cluster):
    """Return the kernel function in which the supervisor waits if a check fails, otherwise None."""
    sandbox = Sandbox.create(timeout=900)
    session_id = sandbox.sandbox_id
    supervisor_pid, _ = find_vm_processes(cluster, session_id)
    sandbox.files.write("program.py", PROGRAM)
    # The first run loads the pages that the program needs, which a full disk could not store.
    sandbox.commands.run("head -c 16M /dev/zero | tr '\\0' x > data; sync")
    sandbox.commands.run("timeout 3 python3 program.py; rm -f /dev/shm/ready")
    if "--late" in sys.argv:
        time.sleep(SAMPLING_SECONDS + 5)
    sandbox.commands.run("python3 program.py >/dev/null 2>&1 &")
    assert wait_until(lambda: sandbox.files.exists("/dev/shm/ready"), 30, 0.3), "the program has not started"
    filler_path = cluster.hosts["host-1"].data_directory / "filler"
    if "--control" not in sys.argv:
        fill_file_system(filler_path)
    time.sleep(FULL_SECONDS)
    filler_path.unlink(missing_ok=True)
    output = get_stdout(sandbox, "echo ok", timeout=45, request_timeout=45)
    has_answered = check_equal(output, "ok\n", "the answer within 45 s after the space was freed")
    cluster.send_command(session_id, "evict")
    is_idle = cluster.wait_for_state(session_id, ["idle"], 45)
    check_that(is_idle, "the eviction ends within 45 s", describe_session(cluster, session_id))
    return None if has_answered and is_idle else read_wait_channel(supervisor_pid, supervisor_pid)


def check_full_disk():
    host_flags = f"{NO_CHECKPOINT_FLAGS} --cache-size 0B"
    cluster = QemuCluster(host_count=1, host_flags=host_flags, disk_sizes={"host-1": "700M"})
    for attempt in range(1, ATTEMPT_COUNT + 1):
        if (wait_channel := check_one_sandbox(cluster)) is not None:
            return f"the supervisor of sandbox {attempt} waits in {wait_channel}"
    return f"{ATTEMPT_COUNT} sandboxes continued"


run_case(check_full_disk, timeout=900)
