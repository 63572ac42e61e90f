#!/usr/bin/env python3
"""An eager guest's zeroing of part of a 4 KiB page must survive a failed writeback on its host.

Steps: on an eager QEMU host with its own file system, the guest's root zeroes one 512-byte sector in each of 16 pages
with BLKZEROOUT, calls fsync, and reads zeros. The host's device then fails its writes for a second, while the kernel
writes back and reclaims its page cache. Read the sectors, evict the session, and read them again. Needs root.
Expected: the sectors stay zero, and the VM does not exit.
The file system is Btrfs, or that of --ext4, --xfs, --journal (ext4 with data=journal) or --overlay. With --control the
device works. --whole-pages zeroes whole pages. --no-read omits the read before the fault, which under O_DIRECT writes
the page back.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, get_eager_flags, get_stdout, run_case
from harness.guests_support import describe_session
from harness.power_support import IS_CONTROL, move_to_faulty_disk, move_to_overlay
from harness.qemu_support import NO_CHECKPOINT_FLAGS

FILE_SYSTEM = (
    "xfs" if "--xfs" in sys.argv else "ext4" if {"--ext4", "--journal", "--overlay"} & set(sys.argv) else "btrfs"
)
MOUNT_OPTIONS = {"ext4": "commit=300,nodioread_nolock", "btrfs": "commit=300", "xfs": "defaults"}[FILE_SYSTEM]
if "--journal" in sys.argv:
    MOUNT_OPTIONS = "commit=300,data=journal"
START, LENGTH = (0, 4096) if "--whole-pages" in sys.argv else (512, 512)
GUEST_PROGRAM = f"""
import fcntl, mmap, os, struct, sys
file, device = os.open("/data", os.O_RDONLY | os.O_DIRECT), os.open("/dev/vda", os.O_RDWR)
indexes, buffer = range(0, 256, 16), mmap.mmap(-1, 4096)
if sys.argv[1] == "zero":
    for index in indexes:
        (block,) = struct.unpack("i", fcntl.ioctl(file, 1, struct.pack("i", index)))  # FIBMAP
        fcntl.ioctl(device, 0x127F, struct.pack("QQ", block * 4096 + {START}, {LENGTH}))  # BLKZEROOUT
    os.fsync(device)
    sys.exit()
zero_count = 0
for index in indexes:
    os.preadv(file, [buffer], index * 4096)
    zero_count += not any(buffer[{START} : {START + LENGTH}])
print(zero_count, end="")
"""


def check_zeroing():
    cluster = QemuCluster(1, host_flags=f"{NO_CHECKPOINT_FLAGS} {get_eager_flags()} --cache-size 0")
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host, size_bytes=2048 * MIB, mount_options=MOUNT_OPTIONS, file_system=FILE_SYSTEM)
    if "--overlay" in sys.argv:
        move_to_overlay(host)
    sandbox = Sandbox.create("base", timeout=600)
    session_id = sandbox.sandbox_id
    sandbox.files.write("/tmp/sectors.py", GUEST_PROGRAM)

    def count_zero_sectors():
        return get_stdout(sandbox, "python3 /tmp/sectors.py read", user="root")

    sandbox.commands.run("head -c 1M /dev/urandom > /data; sync", user="root")
    assert (count := count_zero_sectors()) == "0", f"{count} sectors are zero at the start"
    sandbox.commands.run("sync; sleep 6; sync", user="root")
    disk.sync_file_system()
    sandbox.commands.run("python3 /tmp/sectors.py zero", user="root")
    if "--no-read" not in sys.argv:
        assert (count := count_zero_sectors()) == "16", f"{count} sectors are zero after BLKZEROOUT"
    with contextlib.nullcontext() if IS_CONTROL else disk.fail_writes():
        disk.reclaim_page_cache(host.list_vms())
    time.sleep(1)
    check_equal(count_zero_sectors(), "16", "zero sectors after the fault")
    cluster.evict_session(session_id)
    description = describe_session(cluster, session_id)
    count = count_zero_sectors()
    check_equal(count, "16", "zero sectors after the eviction")
    return f"{count} of 16 sectors are zero; {description}"


run_case(check_zeroing, 240)
