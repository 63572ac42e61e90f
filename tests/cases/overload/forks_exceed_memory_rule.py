#!/usr/bin/env python3
"""A replica must fit the memory that deploy.md, "Sizing", gives it, also if its idle sessions are forks.

Steps: create 1,000,000 idle forks without labels, and read each replica's resident memory.
Expected: at most 500 MiB plus 0.4 KiB for each idle session, plus the 60% for overload, which is 1,425 MiB.
With --control there are 100,000 forks, for which the constant term covers the difference.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.overload_support import IS_CONTROL, create_idle_forks, get_resident_mib

FORK_COUNT = 100_000 if IS_CONTROL else 1_000_000
MAX_MIB = round((500 + 0.4 * FORK_COUNT / 1024) * 1.6)


def check_replica_memory():
    cluster = Cluster(1)
    create_idle_forks(cluster, FORK_COUNT)
    time.sleep(15)
    for node in cluster.coordinators:
        resident_mib = get_resident_mib(node)
        check_that(resident_mib <= MAX_MIB, f"{node.name} uses at most {MAX_MIB} MiB", f"{resident_mib} MiB")


run_case(check_replica_memory)
