#!/usr/bin/env python3
"""A rebooted host's VMs count as ended when their lease expires, and no sooner (docs/concepts.md, "Settling bound").

Steps: checkpoint a session, kill its agent and VM, replace the boot id in the host's records, and start the agent.
Accept a rollback as soon as one is offered.
Expected: none is offered while a running original of this machine could still serve. One is offered within the settling
bound after the lease, and the session is then `idle`, long before host_lost_timeout.
--control keeps the boot id, so that the same processes end without a reboot. The rollback then precedes the expiry.
"""

import collections
import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL

LEASE_SECONDS = 20
# The lease counts from the last heartbeat before the crash.
HEARTBEAT_MARGIN_SECONDS = 5
SETTLING_SECONDS = 30


def replace_boot_id(data_directory: Path) -> None:
    boot_id, previous_boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip(), str(uuid.uuid4())
    paths = [path for path in data_directory.rglob("*.json") if boot_id in path.read_text()]
    assert paths, f"no record in {data_directory} has the boot id"
    for path in paths:
        path.write_text(path.read_text().replace(boot_id, previous_boot_id))


def check_reboot() -> str:
    cluster = Cluster(2, f"--lease-duration {LEASE_SECONDS}s")
    host = cluster.hosts[cluster.create_session("s1", b"saved", memory_bytes=MIB, disk_bytes=MIB)["host"]]
    cluster.checkpoint_session("s1")
    crash_time = time.monotonic()
    host.crash_host()
    if not IS_CONTROL:
        replace_boot_id(host.data_directory)
    host.start_process()
    assert host.wait_until_ready(), f"{host.name} is not ready after its restart"
    reply_counts: collections.Counter[tuple[str, int]] = collections.Counter()

    def is_rollback_offered() -> bool:
        state, response = cluster.get_session("s1")["state"], cluster.send_command("s1", "resume", {})
        reply_counts[state, response.status] += 1
        return response.json.get("code") == "rollback_required"

    assert wait_until(is_rollback_offered, 150, 0.5), f"no rollback is offered: {reply_counts}"
    elapsed = time.monotonic() - crash_time
    check_that(cluster.wait_for_state("s1", ["idle"], SETTLING_SECONDS), "the exit of the VM is recorded")
    check_equal(cluster.accept_rollback("s1").status, 200, "the rollback's status")
    check_equal(cluster.read_disk("s1", 5).body, b"saved", "the saved data")
    earliest_expiry = LEASE_SECONDS - HEARTBEAT_MARGIN_SECONDS
    minimum, maximum = (0, earliest_expiry) if IS_CONTROL else (earliest_expiry, LEASE_SECONDS + SETTLING_SECONDS)
    check_that(minimum <= elapsed < maximum, f"the rollback is offered after {minimum} to {maximum} s", reply_counts)
    return f"the rollback is offered {elapsed:.1f} s after the crash"


run_case(check_reboot, 240)
