#!/usr/bin/env python3
"""A QEMU guest must stop at its lease deadline, also while its host's disk is stalled.

Steps: put the data directory of host-1 on a loop device. Run a busy loop and a periodic disk write in a sandbox, and
checkpoint. Stall that file system with fsfreeze, and partition host-1 from the coordinators. When its lease has
expired, accept a rollback, which starts the session on host-2. Then measure the processor time of the old QEMU for 5 s.
Expected (sandboxes.md: "The supervisor stops QEMU at the deadline"): the old QEMU executes nothing.
Options: --control does not stall the disk. Needs mkfs.ext4 and fsfreeze.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, SHORT_LEASE_FLAGS, QemuCluster, check_that, get_stdout, run_case, wait_until
from harness.processes import enter_mount_namespace
from harness.qemu_support import NO_CHECKPOINT_FLAGS, find_vm_processes, read_cpu_seconds

SAMPLE_SECONDS = 5
MAX_CPU_SECONDS = 0.3
# A page fault during the stall would block the guest, so it first reads all of its memory, as a long run would.
READ_MEMORY_PROGRAM = """
import os, struct
file = os.open("/proc/kcore", os.O_RDONLY)
header = os.pread(file, 4096, 0)
for index in range(struct.unpack_from("H", header, 56)[0]):
    kind, _, offset, _, physical_address, size = struct.unpack_from("IIQQQQ", header, 64 + 56 * index)
    if kind == 1 and physical_address < 1 << 32:
        for start in range(offset, offset + size, 1 << 20):
            os.pread(file, min(1 << 20, offset + size - start), start)
"""
LOAD_PROGRAM = """
import mmap, os, threading, time
def write_periodically(file=os.open("/data", os.O_CREAT | os.O_WRONLY | os.O_DIRECT), block=mmap.mmap(-1, 4096)):
    while True:
        os.pwrite(file, block, 0)
        time.sleep(0.2)
threading.Thread(target=write_periodically).start()
while True:
    pass
"""


def mount_loop_device(cluster, host):
    """The loop device is released with the mount namespace."""
    image_path = cluster.directory / "disk.img"
    with open(image_path, "wb") as image:
        image.truncate(1024 * MIB)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    host.stop_process()
    enter_mount_namespace()
    subprocess.run(["mount", "-oloop", image_path, host.data_directory], check=True)
    host.start_process()
    assert host.wait_until_ready(), f"{host.name} is not ready"


def check_stalled_disk():
    host_flags = f"{NO_CHECKPOINT_FLAGS} --cache-size 0B --eager-restore"
    cluster = QemuCluster(coordinator_flags=SHORT_LEASE_FLAGS, host_flags=host_flags, proxy_nodes=True)
    host = cluster.hosts["host-1"]
    mount_loop_device(cluster, host)
    with cluster.exclude_host("host-2"):
        sandbox = Sandbox.create(timeout=600)
    session_id = sandbox.sandbox_id
    sandbox.files.write("/read.py", READ_MEMORY_PROGRAM)
    sandbox.commands.run("python3 /read.py", user="root", timeout=120)
    sandbox.files.write("/load.py", LOAD_PROGRAM)
    sandbox.commands.run("setsid python3 /load.py >/dev/null 2>&1 & until test -e /data; do sleep 1; done", user="root")
    cluster.checkpoint_session(session_id)
    _, qemu_pid = find_vm_processes(cluster, session_id)
    try:
        if "--control" not in sys.argv:
            subprocess.run(["fsfreeze", "--freeze", host.data_directory], check=True)
        for proxy in host.proxies:
            proxy.is_blocked = True
        assert wait_until(lambda: cluster.get_session(session_id).get("rollback_required"), 20), "no expiry"
        response = cluster.accept_rollback(session_id)
        assert response.status == 200 and response.json["host"] == "host-2", f"rollback: {response}"
        assert get_stdout(sandbox, "echo new", timeout=20, request_timeout=20) == "new\n", "the new VM does not answer"
        start_seconds = read_cpu_seconds(qemu_pid)
        time.sleep(SAMPLE_SECONDS)
        cpu_seconds = read_cpu_seconds(qemu_pid) - start_seconds
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", host.data_directory], capture_output=True)
    check_that(cpu_seconds < MAX_CPU_SECONDS, "the replaced guest is stopped")
    return f"the replaced guest executed for {cpu_seconds:.2f} s of {SAMPLE_SECONDS} s while its successor served"


run_case(check_stalled_disk, 300)
