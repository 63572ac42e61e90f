#!/usr/bin/env python3
"""A guest write must not fail for lack of space while the host's cache holds enough of it.

Steps: on a host with a disk of 160 MiB, fill the cache with the snapshot of an idle session. Another program allocates
all free space but 1 MiB. Directly afterwards, a guest writes 2 MiB. Repeat this 8 times.
Expected: every write succeeds.
--control waits 2 s before each write, which exceeds the interval between two checks of this disk.
Needs root.
"""

import os
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case


def check_guest_writes():
    cluster = Cluster(1, disk_sizes={"host-1": "160M"})
    directory, failure_count = cluster.hosts["host-1"].data_directory, 0
    session, data = cluster.create_session("writer"), os.urandom(2 * MIB)

    def get_cache_bytes():
        return sum(path.stat().st_blocks * 512 for path in directory.glob("cache*/**/*"))

    for index in range(8):
        cluster.create_idle_session(f"idle-{index}", os.urandom(24 * MIB))
        time.sleep(1)
        cache_mib = get_cache_bytes() // MIB
        assert cache_mib >= 8, f"the cache holds only {cache_mib} MiB"
        with open(directory / "other-program", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - MIB)
        time.sleep(2 if "--control" in sys.argv else 0)
        response = cluster.call_guest(session, "PUT", f"disk?offset={index * len(data)}", data)
        failure_count += not check_that(response.status == 200, f"write with {cache_mib} MiB in the cache", response)
        time.sleep(1)
        print(f"a repeat after 1 s: {cluster.call_guest(session, 'PUT', f'disk?offset={index * len(data)}', data)}")
        (directory / "other-program").unlink()
    return f"{failure_count} of 8 writes failed"


run_case(check_guest_writes)
