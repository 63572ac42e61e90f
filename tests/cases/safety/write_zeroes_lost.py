#!/usr/bin/env python3
"""Disk blocks that the guest zeroed with WRITE_ZEROES must stay zero after a resume.

Steps: with eager restores if the product has them, write a file of 1 MiB and checkpoint. Zero its blocks with
BLKZEROOUT, pause, resume on another host, and read the file with O_DIRECT. A read before the pause hides the fault.
Expected: every byte is zero.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, get_eager_flags, run_case

PROGRAM = """
import fcntl, os, struct
FIBMAP, BLKZEROOUT, BLOCK_BYTES = 1, 0x127F, 4096
file, device = os.open("/data", os.O_RDONLY), os.open("/dev/vda", os.O_RDWR)
for index in range(256):
    (block,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", index)))
    fcntl.ioctl(device, BLKZEROOUT, struct.pack("QQ", block * BLOCK_BYTES, BLOCK_BYTES))
os.fsync(device)
"""


def check_write_zeroes():
    cluster = QemuCluster(host_flags=get_eager_flags())
    sandbox = Sandbox.create()
    sandbox.files.write("/zero.py", PROGRAM)
    sandbox.files.write("/data", b"A" * MIB)
    sandbox.commands.run("sync")
    cluster.checkpoint_session(sandbox.sandbox_id)
    sandbox.commands.run("python3 /zero.py", user="root")
    cluster.migrate_sandbox(sandbox)
    sandbox.commands.run("dd if=/data of=/copy iflag=direct bs=1M", user="root")
    stale_count = MIB - sandbox.files.read("/copy", format="bytes").count(0)
    check_equal(stale_count, 0, "non-zero bytes after the resume")
    return f"{stale_count} of {MIB} zeroed bytes have their old value"


run_case(check_write_zeroes)
