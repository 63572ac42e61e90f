#!/usr/bin/env python3
"""A disk must hold a dependency tree of small files that fills under a third of it.

Report: https://github.com/jamesstringer90/appsandbox/pull/125
Steps: add FILE_COUNT files of 1 KiB to the Debian archive, which take 250 MiB in blocks, and build a template with
`--disk 1GiB`. In a sandbox of the unmodified template, read the free blocks and inodes.
Expected: the build succeeds, and the sandbox can create FILE_COUNT files.
With --control FILE_COUNT is 16,000 and each file has 16 KiB, which takes the same space.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, run_case
from harness.image_support import create_member, run_template_build, write_rootfs

FILE_COUNT, FILE_BYTES = (16_000, 16 << 10) if "--control" in sys.argv else (64_000, 1 << 10)


def check_inodes() -> str:
    cluster = QemuCluster(1)
    inode_count, block_count = map(int, Sandbox.create().commands.run("stat -f -c '%d %a' /").stdout.split())
    figure = f"{inode_count} free inodes for {block_count >> 8} MiB of free space"
    check_that(inode_count >= FILE_COUNT, f"a sandbox has inodes for {FILE_COUNT} files", figure)
    contents = b"x" * FILE_BYTES
    members = (create_member(f"opt/node_modules/p{index // 50}/f{index}.js", contents) for index in range(FILE_COUNT))
    result = run_template_build(cluster, "modules", write_rootfs(cluster.directory / "rootfs.tar", members))
    check_that(result.returncode == 0, "the build succeeds", result.stderr[-300:])
    return figure


run_case(check_inodes, timeout=400)
