#!/usr/bin/env python3
"""An eager guest must keep what it writes while its host's device fails every write, or stalls.

Steps: on an eager QEMU host with its own ext4 file system, overwrite and sync a file of 8 MiB in the guest while the
device fails its writes for 3 s. With --stall the device blocks them for 15 s instead, and the session is evicted
meanwhile. Evict the session, and read the file. Needs root.
Expected: no rollback is required, and the file has the new contents.
Options: --btrfs uses Btrfs, and --overlay an overlayfs on top, to which --volatile adds that mount option.
--no-attributes denies the agent FS_IOC_GETFLAGS. With either, the host may refuse the guest if its log says why.
--no-cachestat denies the agent that system call, which Linux lacks before 6.5. --control lets the device work.
"""

import contextlib
import ctypes
import errno
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, check_that, get_eager_flags, run_case
from harness.guests_support import describe_session
from harness.power_support import IS_CONTROL, move_to_faulty_disk, move_to_overlay, wait_for_position_write
from harness.qemu_support import NO_CHECKPOINT_FLAGS

IS_STALL = "--stall" in sys.argv[1:]
FILE_SYSTEM = "btrfs" if "--btrfs" in sys.argv[1:] else "ext4"
MOUNT_OPTIONS = "commit=300,nodioread_nolock" if FILE_SYSTEM == "ext4" else "commit=300"
WRITE_COMMAND = "sleep 1; dd if=/dev/shm/new of=file bs=1M conv=notrunc,fsync; touch /dev/shm/done"
READ_COMMAND = (
    "until [ -e /dev/shm/done ]; do sleep 1; done; dd if=file bs=1M iflag=direct | cmp - /dev/shm/new; echo $?"
)
SYS_CACHESTAT, PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 451, 22, 2
SYS_IOCTL, FS_IOC_GETFLAGS = 16, 0x80086601


def deny_cachestat():
    """Make cachestat fail with ENOSYS in the processes that this thread starts."""
    load_number, skip_unless_equal = (0x20, 0, 0, 0), (0x15, 0, 1, SYS_CACHESTAT)
    return_error, allow_call = (0x06, 0, 0, 0x50000 | errno.ENOSYS), (0x06, 0, 0, 0x7FFF0000)
    install_seccomp_filter(load_number, skip_unless_equal, return_error, allow_call)


def deny_file_attributes():
    """Make FS_IOC_GETFLAGS fail with ENOTTY in the processes that this thread starts."""
    match_call = (0x20, 0, 0, 0), (0x15, 0, 3, SYS_IOCTL)
    match_request = (0x20, 0, 0, 24), (0x15, 0, 1, FS_IOC_GETFLAGS)
    return_error, allow_call = (0x06, 0, 0, 0x50000 | errno.ENOTTY), (0x06, 0, 0, 0x7FFF0000)
    install_seccomp_filter(*match_call, *match_request, return_error, allow_call)


def install_seccomp_filter(*instructions):
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0) == 0, "seccomp is refused"


def check_writes():
    cluster = QemuCluster(1, host_flags=f"{NO_CHECKPOINT_FLAGS} {get_eager_flags()}")
    host = cluster.hosts["host-1"]
    if "--no-cachestat" in sys.argv:
        deny_cachestat()
    disk = move_to_faulty_disk(host, size_bytes=2048 * MIB, mount_options=MOUNT_OPTIONS, file_system=FILE_SYSTEM)
    if "--no-attributes" in sys.argv:
        # The fault needs `chattr`, so only the thread that starts the agent gets the filter.
        executor = ThreadPoolExecutor(1, initializer=deny_file_attributes)
        executor.submit(move_to_overlay, host).result()
    elif "--overlay" in sys.argv:
        move_to_overlay(host)
    try:
        sandbox = Sandbox.create("base", timeout=600)
    except Exception:
        reasons = {"--volatile": "volatile overlayfs", "--no-attributes": "without the file attribute S"}
        if any(flag in sys.argv and reason in host.log_path.read_text() for flag, reason in reasons.items()):
            return "the host refuses the guest"
        raise
    session_id = sandbox.sandbox_id
    sandbox.commands.run("head -c 8M /dev/urandom > file; head -c 8M /dev/urandom > /dev/shm/new; sync")
    cluster.checkpoint_session(session_id)
    if FILE_SYSTEM == "btrfs":
        wait_for_position_write(host)
    disk.sync_file_system()
    sandbox.commands.run(WRITE_COMMAND, background=True)
    fault = disk.stall_writes() if IS_STALL else disk.fail_writes()
    with contextlib.nullcontext() if IS_CONTROL else fault:
        time.sleep(3)
        if "--overlay" in sys.argv:
            disk.reclaim_page_cache(host.list_vms())
        if IS_STALL:
            cluster.send_command(session_id, "evict")
            time.sleep(12)
        else:
            disk.reclaim_page_cache(host.list_vms())
    cluster.send_command(session_id, "evict")
    assert cluster.wait_for_state(session_id, ["idle"], 60), "the session is not idle"
    description = describe_session(cluster, session_id)
    if check_that(not cluster.get_session(session_id)["rollback_required"], "the VM is saved", description):
        check_equal(sandbox.commands.run(READ_COMMAND).stdout.strip(), "0", "the exit status of cmp")
    return description


run_case(check_writes, 240)
