#!/usr/bin/env python3
"""A restore must reach a healthy host although several hosts cannot create VMs.

Needs root, a loop device and fsfreeze.
Steps: start five hosts. Put the VM directories of host-1 to host-4 on one file system, and freeze it, so that their
drivers hang while their disk probes succeed. Create eight sessions at once.
Expected: each create succeeds within 80 s, on host-5 (architecture.md, Moving a restore).
With --control only the driver of host-1 hangs.
"""

import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, map_concurrently, run_case
from harness.leads_support import IS_CONTROL
from harness.lifecycle_support import stall_disk
from harness.processes import enter_mount_namespace

SESSION_COUNT, CREATE_TIMEOUT_SECONDS = 8, 80


def check_hung_drivers():
    enter_mount_namespace()
    cluster = Cluster(5)
    image_path, volume_path = cluster.directory / "volume.img", cluster.directory / "volume"
    volume_path.mkdir()
    subprocess.run(["truncate", "--size", "256M", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, volume_path], check=True)
    for name in ["host-1"] if IS_CONTROL else ["host-1", "host-2", "host-3", "host-4"]:
        source, target = volume_path / name, cluster.hosts[name].data_directory / "vms"
        source.mkdir()
        target.mkdir(exist_ok=True)
        subprocess.run(["mount", "--bind", source, target], check=True)

    def create_session(index):
        return cluster.call_api("POST", "sessions", {"id": f"s{index}"}, timeout=CREATE_TIMEOUT_SECONDS)

    with stall_disk(SimpleNamespace(data_directory=volume_path)):
        responses = map_concurrently(create_session, range(SESSION_COUNT))
        for index, response in enumerate(responses):
            session = cluster.get_session(f"s{index}")
            placement = f"{session.get('host')}, epoch {session.get('epoch')}"
            print(f"s{index}: {response.status} after {response.elapsed:.0f} s on {placement}")
        print({name: cluster.get_host(name).get("health") for name in cluster.hosts})
    blocked_count = sum(response.status != 201 for response in responses)
    check_equal(blocked_count, 0, "creates without a result")
    return f"{blocked_count} of {SESSION_COUNT} creates had no result after {CREATE_TIMEOUT_SECONDS} s"


run_case(check_hung_drivers)
