#!/usr/bin/env python3
"""`confirm-lost` must end the wait for a dead host also during a restore from a backup.

Steps: with a lease of 40 s, restore a backup. 35 s into the recovery, crash host-2, which has a VM and has
registered again.
Once it is suspect, send confirm-lost every second.
The archived log is deleted before the restore, which therefore searches the store.
Expected: confirm-lost gives 200, and the replicas are ready within 25 s of the crash.
With --control host-2 stays up.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.recovery_support import HostSupervisor, delete_archive, start_restore, write_backup


def check_confirmation():
    cluster = Cluster(2, "--suspect-timeout 3s --lease-duration 40s")
    supervisor, host = HostSupervisor(cluster), cluster.hosts["host-2"]
    with cluster.exclude_host("host-1"):
        cluster.create_session("s1", b"data")
    backup_path = write_backup(cluster)
    delete_archive(cluster)
    start_restore(cluster, backup_path)
    time.sleep(35)
    start_time, responses = time.monotonic(), []
    if "--control" not in sys.argv:
        supervisor.excluded.add(host.name)
        host.crash_host()
        assert wait_until(lambda: cluster.get_host(host.name).get("state") == "suspect", 10), "host-2 is not suspect"
        body = {"incarnation": cluster.get_host(host.name)["incarnation"]}

        def confirm_loss():
            responses.append(cluster.call_api("POST", f"hosts/{host.name}/confirm-lost", body))
            return responses[-1].status == 200

        check_that(wait_until(confirm_loss, 15, 1), "confirm-lost gives 200", responses[-1])
    assert cluster.coordinators[0].wait_until_ready(90), "the recovery has not ended"
    elapsed = time.monotonic() - start_time
    check_that(elapsed < 25, "the recovery ends within 25 s")
    return f"the recovery ended after {elapsed:.0f} s; confirm-lost gave {sorted({it.status for it in responses})}"


run_case(check_confirmation)
