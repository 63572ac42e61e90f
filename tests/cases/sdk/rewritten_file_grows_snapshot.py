#!/usr/bin/env python3
"""The stored size of a sandbox must follow its live data when a build output is replaced again and again.

Report: https://github.com/kvcache-ai/AgentENV/issues/264
Steps: CYCLE_COUNT times, write FILE_MIB of random data into a new directory, remove the previous directory, drop the
guest's page cache, pause, and resume on the other host. Then sum the sizes of the session's objects.
Expected: at most three times the live file, plus the size of the snapshot before the first write.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_that, run_case

CYCLE_COUNT, FILE_MIB = int(os.environ.get("CYCLE_COUNT", 12)), 32
COLLECTION_DELAY_SECONDS = 10


def check_stored_size() -> str:
    cluster = QemuCluster(2, host_flags="--cache-size 0")
    sandbox = Sandbox.create(timeout=3600)

    def get_stored_mib() -> int:
        return sum(path.stat().st_size for path in cluster.list_objects(sandbox.sandbox_id)) // MIB

    cluster.migrate_sandbox(sandbox)
    limit_mib = get_stored_mib() + 3 * FILE_MIB
    for index in range(CYCLE_COUNT):
        command = f"mkdir build-{index} && head -c {FILE_MIB}M /dev/urandom >build-{index}/output && sync"
        sandbox.commands.run(f"{command} && rm -rf build-{index - 1} && sync", timeout=120)
        sandbox.commands.run("echo 1 >/proc/sys/vm/drop_caches", user="root", timeout=120)
        cluster.migrate_sandbox(sandbox)
    sandbox.pause(request_timeout=120)
    time.sleep(COLLECTION_DELAY_SECONDS)
    figure = f"{get_stored_mib()} MiB stored for a file of {FILE_MIB} MiB after {CYCLE_COUNT} cycles"
    check_that(get_stored_mib() <= limit_mib, f"at most {limit_mib} MiB are stored", figure)
    return figure


run_case(check_stored_size, timeout=600)
