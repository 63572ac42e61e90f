#!/usr/bin/env python3
"""A host is `drained`, and so safe to erase, only after the scrub of its pins, also across restarts (storage.md#pins).

Steps: checkpoint a session, damage its pack in the store, and evict it, which pins the host's intact copy. The host's
device fails its writes during one journal commit, so ext4 turns read-only, as it does by default. Restart the agent,
and drain the host. Once it is `drained`, stop it for good, and read the session. Needs root and loop devices.
Expected: if the host becomes `drained`, the session has its data on host-2.
With --control the agent is not restarted, and its scrub repairs the pack from the read-only disk.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, capture_result, check_that, run_case, wait_until
from harness.data_support import describe_session, find_pack, invert_bytes
from harness.migration_support import IS_CONTROL, create_session_on_first_host
from harness.power_support import move_to_faulty_disk


def check_drained_host():
    cluster = Cluster(2)
    host, data = cluster.hosts["host-1"], os.urandom(4 * MIB)
    disk = move_to_faulty_disk(host)
    create_session_on_first_host(cluster, "s1", data, memory_bytes=MIB, disk_bytes=16 * MIB)
    cluster.checkpoint_session("s1")
    invert_bytes(*find_pack(cluster, "s1", data[:64]))
    cluster.evict_session("s1")
    assert wait_until(lambda: cluster.get_host(host.name)["vm_count"] == 0, 10), "host-1 still has a VM"
    assert cluster.get_metrics(host)["sandplane_host_pinned_bytes"] > 0, "the eviction has pinned nothing"
    disk.sync_file_system()
    with disk.fail_writes():
        (host.data_directory / "other-program.txt").touch()
        subprocess.run(["sync", "--file-system", host.data_directory], capture_output=True)
    result = capture_result((host.data_directory / "probe.txt").touch)
    assert isinstance(result, OSError), "the file system is still writable"
    if not IS_CONTROL:
        host.stop_process(signal.SIGTERM)
        host.start_process()
        if not host.wait_until_ready():
            return "the agent refuses to start, so the host is not drained"
    cluster.set_draining(host.name, True)
    if not wait_until(lambda: cluster.is_host_drained(host.name), 30):
        return "the host is not drained"
    metrics = cluster.get_metrics(host)
    print({name: value for name, value in metrics.items() if "scrubbed" in name or "repaired_objects" in name})
    host.crash_host()
    response = cluster.read_disk("s1", len(data), timeout=20)
    figure = f"the read after `drained` gave {response.status}; {describe_session(cluster, 's1')}"
    check_that(response.body == data, "the session has its data", figure)
    return figure


run_case(check_drained_host)
