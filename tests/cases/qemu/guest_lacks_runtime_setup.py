#!/usr/bin/env python3
"""A guest must have what a container runtime sets up, also in an image that lacks directories or has dangling links.

Steps: build a template with `--env` from the Debian archive without /tmp, /proc and /sys, with dangling links at
/etc/resolv.conf and /etc/hosts, and with a server's directory in /run. Run each probe, reboot, and repeat them.
Expected: each probe prints its expected line.
With --control the only probe is one that needs no setup.
"""

import sys
import tarfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case, wait_until
from harness.image_support import create_member, run_template_build, write_rootfs

PROBES = {
    "echo $LANG $SHELL $HOSTNAME $TOOL": "C.UTF-8 /bin/bash sandbox a=b, c",
    "echo ${PATH%%:*}": "/opt/tool/bin",
    "stat -c '%a %U' /tmp /run/lock /run/server | xargs": "1777 root 1777 root 2775 user",
    "stat -f -c %T /sys/fs/cgroup /dev/mqueue /dev/shm | xargs": "cgroup2fs mqueue tmpfs",
    "true 3<>/dev/net/tun 4<>/dev/fuse && echo opened": "opened",
    "head -1 /etc/resolv.conf": "nameserver 192.0.0.1",
    "getent -s files ahostsv4 sandbox | head -1 | cut -d ' ' -f 1": "127.0.0.1",
    "grep -c ' / ext4 ' /etc/mtab": "1",
    """python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 80)).getsockname()[1])'""": "80",
}


def check_setup() -> None:
    cluster = QemuCluster(1)
    members = [
        create_member(name, type=tarfile.SYMTYPE, linkname="../run/missing/file")
        for name in ("etc/resolv.conf", "etc/hosts")
    ]
    members.append(create_member("run/server", type=tarfile.DIRTYPE, mode=0o2775, uid=1000))
    rootfs = write_rootfs(cluster.directory / "rootfs.tar", members, ["tmp", "proc", "sys", "etc/mtab"])
    flags = [] if "--control" in sys.argv else ["--env", "TOOL=a=b, c", "--env", "PATH=/opt/tool/bin:/usr/bin"]
    result = run_template_build(cluster, "image", rootfs, *flags)
    assert result.returncode == 0, result.stderr
    sandbox = Sandbox.create("image")

    def run_probes() -> None:
        for command, expected in ({"id -un": "user"} if "--control" in sys.argv else PROBES).items():
            check_equal(get_stdout(sandbox, command), f"{expected}\n", command)

    run_probes()
    get_stdout(sandbox, "sync; echo b > /proc/sysrq-trigger", user="root")
    assert wait_until(lambda: cluster.get_session(sandbox.sandbox_id)["reboot_count"], 60), "no reboot after 60 s"
    run_probes()


run_case(check_setup, timeout=400)
