#!/usr/bin/env python3
"""One host must not be able to add records to the coordinators' state without limit.

Steps: crash a host that has --max-vms 4 and one VM. Copy that VM's process record into 500 directories that name
sessions which never existed, and start the agent. It reports each as an unassigned VM that has exited.
Expected: the state, measured by a backup, has records of at most 64 of those sessions. --control makes two copies.
"""

import re
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case

IS_CONTROL = "--control" in sys.argv
COPY_COUNT = 2 if IS_CONTROL else 500
MAX_RECORD_COUNT = 64


def check_record_count():
    cluster = Cluster(1, host_flags="--max-vms 4")
    host = cluster.hosts["host-1"]
    cluster.create_session("s")
    host.crash_host()
    vm_directory = next(host.data_directory.glob("vms/*/s@*"))
    for index in range(COPY_COUNT):
        directory = vm_directory.with_name(f"unassigned-{index:04}@1")
        directory.mkdir()
        shutil.copy(vm_directory / "process.json", directory)
    host.start_process()
    assert host.wait_until_ready(), "the host is not ready after its restart"
    time.sleep(8)
    backup = cluster.call_api("GET", "backup")
    assert backup.status == 200, f"backup: {backup}"
    record_count = len(set(re.findall(rb"unassigned-\d{4}", backup.body)))
    check_that(record_count <= MAX_RECORD_COUNT, f"at most {MAX_RECORD_COUNT} records", record_count)
    return f"a host with --max-vms 4 added {record_count} records"


run_case(check_record_count)
