#!/usr/bin/env python3
"""A step of a host's wall clock must not reboot its guests (concepts.md, Fault model: "Steps in either direction").

Steps: start a process in a sandbox, write a file in /dev/shm, and checkpoint. Set the wall clock of its host
to 1970-01-01, where it keeps running. Run one command, and wait for 50 s, in which the host captures the guest for a
background checkpoint. Correct the clock. Pause and resume the sandbox, and accept a rollback if one is required.
The machine's clock is not changed: a library that /etc/ld.so.preload names, in a private mount namespace, shifts
CLOCK_REALTIME for the host's agent and supervisors. Needs `cc` on PATH.
Expected: the guest has the process and the file that the first checkpoint saved.
Options: --control sets the clock to 1971-01-01 instead.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case, wait_until
from harness.guests_support import describe_session, read_with_rollback
from harness.processes import enter_mount_namespace

STEPPED_TIME = 365 * 86400 if "--control" in sys.argv else 1
READ_COMMAND = "echo memory=$(cat /dev/shm/file) processes=$(pgrep -c -x sleep)"
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long *offset_seconds;

__attribute__((constructor)) static void map_offset(int argc, char **argv) {
    for (int index = 1; index < argc && !offset_seconds; index++) {
        size_t length = strlen(argv[index]);
        if (length > 7 && !strcmp(argv[index] + length - 7, "/host-1")) {
            int descriptor = open(OFFSET_PATH, O_RDONLY);
            offset_seconds = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, descriptor, 0);
            close(descriptor);
        }
    }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (!result && clock == CLOCK_REALTIME && offset_seconds) time->tv_sec += *offset_seconds;
    return result;
}
"""


def install_clock_library():
    """Return a function that sets the offset of the wall clock of host-1, in seconds."""
    directory = Path(os.environ["TMPDIR"])
    offset_path, library_path, layer_directory = directory / "offset", directory / "clock.so", directory / "layer"
    offset_path.write_bytes(bytes(8))
    argv = ["cc", "-shared", "-fPIC", f'-DOFFSET_PATH="{offset_path}"', "-o", library_path, "-xc", "-"]
    subprocess.run(argv, input=LIBRARY_SOURCE, text=True, check=True)
    layer_directory.mkdir()
    (layer_directory / "ld.so.preload").write_text(f"{library_path}\n")
    enter_mount_namespace()
    subprocess.run(["mount", "-t", "overlay", f"-oro,lowerdir={layer_directory}:/etc", "overlay", "/etc"], check=True)
    descriptor = os.open(offset_path, os.O_WRONLY)
    return lambda seconds: os.pwrite(descriptor, seconds.to_bytes(8, sys.byteorder, signed=True), 0)


def check_clock_step():
    set_clock_offset = install_clock_library()
    cluster = QemuCluster(host_count=1)
    sandbox = Sandbox.create(timeout=600)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("setsid sleep 9999 >/dev/null 2>&1 & echo saved > /dev/shm/file")
    expected_output = sandbox.commands.run(READ_COMMAND).stdout
    cluster.checkpoint_session(session_id)
    set_clock_offset(STEPPED_TIME - int(time.time()))
    sandbox.commands.run("echo unsaved > file")
    wait_until(lambda: cluster.get_session(session_id)["reboot_count"], 50, 1)
    year = read_with_rollback(cluster, sandbox, "date +%Y", 60)
    print(f"during the fault: year in the guest: {year!r:.100}, {describe_session(cluster, session_id)}")
    set_clock_offset(0)
    cluster.evict_session(session_id)
    check_equal(read_with_rollback(cluster, sandbox, READ_COMMAND, 60), expected_output, "the state that was saved")
    return describe_session(cluster, session_id)


run_case(check_clock_step, 240)
