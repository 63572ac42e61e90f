#!/usr/bin/env python3
"""A restore must not accept the former bucket because the hosts' store fails.

Steps: save "old", take a backup, move the bucket without a seal, and save "new". Let the new store answer every request
with an error. Restore the backup on replicas that have the former endpoint. If they do not become ready, repair the
store and correct their endpoint. Accept the rollback.
Expected: "the former bucket is refused from then on": no read lacks "new".
With --control the new store does not fail.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_equal, check_that, run_case
from harness.move_support import prepare_former_bucket_restore, restart_replicas, set_profile
from harness.recovery_support import HostSupervisor, start_restore, wait_for_recovery


def check_restore():
    cluster, store, backup_path = prepare_former_bucket_restore(is_sealed=False)
    HostSupervisor(cluster)
    if "--control" not in sys.argv:
        set_profile(cluster, store, error_probability=1.0)
    start_restore(cluster, backup_path)
    if check_that(not cluster.coordinators[0].wait_until_ready(35), "the recovery waits"):
        set_profile(cluster, store)
        restart_replicas(cluster, store)
        wait_for_recovery(cluster)
    rollback = cluster.accept_rollback("work")
    data = cluster.read_disk("work", 3, MIB).body
    check_equal(data, b"new", "the saved write")
    return f"the rollback gave {rollback.status}, and the read {data[:100]}"


run_case(check_restore)
