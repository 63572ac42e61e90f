#!/usr/bin/env python3
"""A capture must not depend on which implementation of `sync` the host has.

GNU's `sync FILE` calls fsync(2). That of uutils calls sync(2), which does not wait for FUSE, so a snapshot can lack
dirty memory. VM processes start with an empty environment, so a wrapper on PATH cannot substitute the program. This
case therefore observes the dependency, and does not provoke the loss.

Steps: three times, write 96 MiB of guest memory, then pause and resume while sampling the cluster's processes.
Expected: none is `sync` without --data, which both implement with fdatasync(2), and the memory is intact.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, list_descendants, read_arguments, run_case, start_task


def list_sync_processes():
    processes = {pid: read_arguments(pid) for pid in list_descendants()}
    return {pid for pid, argv in processes.items() if Path(argv[0]).name == "sync" and not {"-d", "--data"} & set(argv)}


def check_capture():
    cluster = QemuCluster()
    sandbox = Sandbox.create()
    sandbox.commands.run("head -c 1M /dev/urandom > seed")
    print_payload, sync_pids, intact_count = "cat $(yes seed | head -96)", set(), 0
    for cycle in range(3):
        sandbox.commands.run(f"{print_payload} > /dev/shm/payload")
        migration = start_task(cluster.migrate_sandbox, sandbox)
        deadline = time.monotonic() + 60
        while not migration.done() and time.monotonic() < deadline:
            sync_pids |= list_sync_processes()
        assert migration.result(0) is None, f"pause and resume: {migration.result()!r}"
        result = get_stdout(sandbox, f"{print_payload} | cmp - /dev/shm/payload")
        intact_count += check_equal(result, "", f"memory after resume {cycle}")
        if not check_equal(len(sync_pids), 0, "`sync FILE` processes"):
            break
    return f"{len(sync_pids)} `sync FILE` processes in {cycle + 1} pauses; memory intact after {intact_count}"


run_case(check_capture)
