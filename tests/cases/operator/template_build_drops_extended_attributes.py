#!/usr/bin/env python3
"""`template build --rootfs ARCHIVE` must keep the file capabilities and the other extended attributes of the archive.

Steps: append a file with `security.capability` and `user.origin` to the Debian archive, in the PAX format that `docker
export` writes. Build a template from it, and read the attributes in a sandbox.
Expected (sandboxes.md, "copies the root file system"): the guest's file has both attributes.
With --control the template is built from a directory into which the same archive was unpacked.
"""

import io
import shutil
import struct
import subprocess
import sys
import tarfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case
from harness.qemu import QEMU_ARGUMENTS
from harness.runner import GUEST_DIRECTORY

# VFS_CAP_REVISION_2 with the effective flag, and CAP_NET_BIND_SERVICE in the permitted set.
CAPABILITY = struct.pack("<5I", 0x02000001, 1 << 10, 0, 0, 0)
LIST_COMMAND = """python3 -c 'import os; print(*sorted(os.listxattr("/opt/server")))'"""


def create_archive(path):
    shutil.copy(GUEST_DIRECTORY / "debian/rootfs.tar", path)
    member = tarfile.TarInfo("./opt/server")
    member.mode, member.size = 0o755, 4
    member.pax_headers = {"SCHILY.xattr.security.capability": CAPABILITY.decode(), "SCHILY.xattr.user.origin": "image"}
    with tarfile.open(path, "a", format=tarfile.PAX_FORMAT) as archive:
        archive.addfile(member, io.BytesIO(b"true"))


def check_extended_attributes():
    cluster = QemuCluster(1)
    rootfs_path = archive_path = cluster.directory / "rootfs.tar"
    create_archive(archive_path)
    if "--control" in sys.argv:
        rootfs_path = cluster.directory / "rootfs"
        rootfs_path.mkdir()
        options = ["--xattrs", "--xattrs-include=*", "--numeric-owner", "--anchored", "--exclude=./dev/*"]
        subprocess.run(["tar", "--extract", *options, "--file", archive_path, "--directory", rootfs_path], check=True)
    debian = GUEST_DIRECTORY / "debian"
    inputs = ["--rootfs", rootfs_path, "--kernel", debian / "vmlinuz", "--kernel-modules", debian / "modules"]
    inputs += ["--guest-programs", GUEST_DIRECTORY / "guest"]
    cluster.build_template("attributes", "--memory", "512MiB", "--disk", "1GiB", *inputs, *QEMU_ARGUMENTS)
    output = get_stdout(Sandbox.create("attributes"), LIST_COMMAND)
    assert isinstance(output, str), f"cannot list the attributes: {output!r}"
    check_equal(output.split(), ["security.capability", "user.origin"], "the attributes of /opt/server")
    return f"attributes in the guest: {output.split()}"


run_case(check_extended_attributes, timeout=400)
