#!/usr/bin/env python3
"""A lost page whose saved copy cannot be read must not block the repair of other pages.

Steps: save a session with 32 MiB, resume it on a host without a cache, and read its disk. Damage one page of one pack.
Change that page, and one of an intact pack, in the VM's file. Read the first page for 3 s, and then the second for 30
s.
Expected: the second read returns its data (storage.md, Lost pages: "Other accesses are unaffected").
With --control the first page is not read.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import IS_CONTROL, PAGE_BYTES, find_pack, invert_bytes

DAMAGED_OFFSET, INTACT_OFFSET = MIB, 25 * MIB


def check_repairs():
    cluster, data = Cluster(1, host_flags="--cache-size 0"), os.urandom(32 * MIB)
    cluster.create_idle_session("s1", data)
    assert cluster.read_disk("s1", len(data)).body == data, "wrong data before the fault"
    invert_bytes(*find_pack(cluster, "s1", data[DAMAGED_OFFSET : DAMAGED_OFFSET + 64]))
    disk_path = max(cluster.hosts["host-1"].data_directory.rglob("disk"))
    for offset in (DAMAGED_OFFSET, INTACT_OFFSET):
        invert_bytes(disk_path, offset)
    if not IS_CONTROL:
        response = cluster.read_disk("s1", PAGE_BYTES, DAMAGED_OFFSET, timeout=3)
        assert response.status == 0, f"read of the damaged page: {response}"
    response = cluster.read_disk("s1", PAGE_BYTES, INTACT_OFFSET, timeout=30)
    figure = f"status {response.status} after {response.elapsed:.1f} s"
    check_that(response.body == data[INTACT_OFFSET : INTACT_OFFSET + PAGE_BYTES], "the page of the intact pack", figure)
    return figure


run_case(check_repairs)
