#!/usr/bin/env python3
"""`fleet drain --wait` must not succeed while the host's machine runs a VM with unsaved writes.

Steps: checkpoint a session and write to it again. Restart its host's agent, which keeps the VM, with one change:
  renamed   --id is `host-9`, with that host's token. The data directory is the same.
  moved     The data directory was renamed with mv, and --data-dir names the new path.
Run `fleet drain HOST --wait`, where HOST is the agent's id. --host-lost-timeout is 9 s. --control changes nothing.
Expected: if the drain exits with 0, the VM is destroyed and the session has its last write (api.md: `drained` means
that all VMs are saved and destroyed). The agent may also refuse to start, and the drain may fail or time out.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, list_descendants, run_case
from harness.operator_support import IS_CONTROL
from harness.runner import BINARY


def check_variant(variant):
    cluster = Cluster(2, coordinator_flags=SHORT_LEASE_FLAGS)
    session = cluster.create_session("s1", b"old")
    cluster.checkpoint_session("s1")
    cluster.write_disk(session, b"new")
    host_id, host = session["host"], cluster.hosts[session["host"]]
    vm_pids = set(host.list_vms())
    host.stop_process(signal.SIGTERM)
    if variant == "renamed" and not IS_CONTROL:
        host_id = "host-9"
        argv = [BINARY, "token", "host", host_id, "--node-token-file", cluster.get_token_path("node")]
        cluster.get_token_path(host_id).write_bytes(subprocess.check_output(argv))
        host.set_flag("--id", host_id)
        host.set_flag("--host-token-file", cluster.get_token_path(host_id))
    elif not IS_CONTROL:
        host.data_directory = host.data_directory.rename(cluster.directory / "moved")
        host.set_flag("--data-dir", host.data_directory)
    host.start_process()
    if not host.wait_until_ready(15):
        return not check_that(True, f"{variant}: the agent refuses to serve")

    drain = cluster.run_cli("fleet", "drain", host_id, "--wait", "--timeout", "25s")
    live_count = len(vm_pids & set(list_descendants()))
    print(
        f"{variant}: drain exited with {drain.returncode}: "
        f"{' '.join(drain.stdout.split()[8:12])}; live VMs: {live_count}"
    )
    verification = cluster.verify_fleet()
    print(f"{variant}: verify exited with {verification.returncode}: {verification.stdout.strip()!r}")
    if drain.returncode != 0:
        return not check_that(True, f"{variant}: the drain does not report success")
    response = cluster.read_disk("s1", 3, timeout=15)
    is_saved = live_count == 0 and response.body == b"new"
    return not check_that(is_saved, f"{variant}: the VM is saved and destroyed", response)


def check_drained_state():
    return f"{sum(map(check_variant, ['renamed', 'moved']))} of 2 drains succeeded with a live, unsaved VM"


run_case(check_drained_state)
