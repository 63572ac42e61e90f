#!/usr/bin/env python3
"""If another program modifies a VM's `disk`, the page is repaired and nothing is lost (storage.md#lost-pages).

Steps: checkpoint a session. Change one byte of its `disk` file, in a page that the guest has never written. The guest
then writes 5 bytes to that page.
Expected: the write answers 200 within 20 s, and the page has those bytes and zeros.
With --control the file is not changed. With --written the guest has written that page before the checkpoint, and the
case passes.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case
from harness.migration_support import IS_CONTROL

PAGE_OFFSET, PAGE_BYTES = 8 * MIB, 4096


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check_modified_page():
    cluster = Cluster(1)
    host = cluster.hosts["host-1"]
    session = cluster.create_session("s1", b"saved", memory_bytes=MIB, disk_bytes=16 * MIB)
    if "--written" in sys.argv:
        cluster.write_disk(session, b"saved", PAGE_OFFSET)
    cluster.checkpoint_session("s1")
    if not IS_CONTROL:
        with open(next(host.data_directory.glob("vms/*/s1@*/disk")), "r+b") as file:
            file.seek(PAGE_OFFSET + 1000)
            file.write(b"x")
    response = cluster.call_guest(session, "PUT", f"disk?offset={PAGE_OFFSET}", b"hello", timeout=20)
    cpu_seconds = sum(map(read_cpu_seconds, host.list_vms()))
    if check_that(response.status == 200, "the write to the modified page", response):
        actual = cluster.read_disk("s1", PAGE_BYTES, PAGE_OFFSET).body
        check_equal(actual, b"hello".ljust(PAGE_BYTES, b"\0"), "the page")
    return f"the write gave {response.status} after {response.elapsed:.0f} s; the VM's CPU time is {cpu_seconds:.0f} s"


run_case(check_modified_page)
