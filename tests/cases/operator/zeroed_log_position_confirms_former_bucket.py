#!/usr/bin/env python3
"""A host whose `log-position` reads as zeros must keep a restore from confirming the former bucket.

Steps: take a backup, move the bucket, and save "new". Stop all nodes, and zero the only host's `log-position`, whose
two copies share one 4 KiB block. The move has no seal. Restore the backup with the former bucket.
Expected: no read lacks the saved write (P1).
--control inverts one byte of each copy instead.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case
from harness.data_support import IS_CONTROL, invert_bytes
from harness.former_bucket_support import read_after_recovery
from harness.move_support import prepare_former_bucket_restore, stop_nodes
from harness.recovery_support import HostSupervisor, start_restore


def check_restore():
    cluster, _, backup_path = prepare_former_bucket_restore(is_sealed=False)
    host = cluster.hosts["host-1"]
    time.sleep(3)
    stop_nodes(cluster.nodes[1:], signal.SIGKILL)
    position_path = host.data_directory / "log-position"
    file_length = position_path.stat().st_size
    if IS_CONTROL:
        for offset in range(0, file_length, 512):
            invert_bytes(position_path, offset, 1)
    else:
        position_path.write_bytes(bytes(file_length))

    host.set_flag("--s3-endpoint", cluster.store.url)
    HostSupervisor(cluster)
    start_restore(cluster, backup_path)
    data = read_after_recovery(cluster, 25)
    check_that(data in (None, b"new"), "the former bucket gives no stale read", data)


run_case(check_restore)
