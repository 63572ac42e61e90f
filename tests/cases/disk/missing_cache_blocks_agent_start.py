#!/usr/bin/env python3
"""An agent must start and adopt its VMs on a full disk, also after its cache directory was deleted.

Steps: write to a session on a host with its own ext4 file system. Delete the directory `cache`, as an operator who
needs space would. Fill the file system, restart the agent, and drain the host.
Expected (storage.md: a deleted cache costs only downloads; runbook.md: a drain empties a host whose disk is full):
the agent starts, and the session is saved with its write.
With --control the cache directory is kept.
"""

import contextlib
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case
from harness.power_support import IS_CONTROL, PAGE_BYTES, move_to_faulty_disk


def fill_file_system(disk):
    with open(disk.mount_path / "filler", "ab", buffering=0) as file:
        for block_bytes in (MIB, PAGE_BYTES, PAGE_BYTES):
            with contextlib.suppress(OSError):
                for _ in range(4096):
                    file.write(bytes(block_bytes))
            disk.sync_file_system()


def check_agent_start():
    cluster = Cluster(2, coordinator_flags=SHORT_LEASE_FLAGS)
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host, size_bytes=128 * MIB)
    with cluster.exclude_host("host-2"):
        cluster.create_session("s1", b"acknowledged")
    host.stop_process(signal.SIGTERM)
    if not IS_CONTROL:
        shutil.rmtree(host.data_directory / "cache")
    fill_file_system(disk)
    host.start_process()
    check_that(host.wait_until_ready(), "the agent starts", host.log_path.read_text().splitlines()[-1])
    cluster.set_draining(host.name, True)
    cluster.wait_for_state("s1", ["idle", "dead"], 30)
    session = cluster.get_session("s1")
    check_equal(cluster.read_disk("s1", 12).body, b"acknowledged", "the session's write")
    return f"state={session['state']}, dead_reason={session['dead_reason']}"


run_case(check_agent_start, host_options=["evict_on_drain"])
