#!/usr/bin/env python3
"""`sandplane dev` and `fleet backup` must keep what they confirmed across a power loss of their file system.

Steps: run `dev` on its own ext4 file system. In each of several rounds, write and checkpoint one session, evict
another, write to the first again, write a backup over the previous one, cut the power, and start `dev` again. Then cut
the power of new directories during their first start. Needs root.
Expected: `dev` always starts; the tokens and the backup are unchanged; saved data is there; and the session with an
unsaved write requires a rollback.
With --control the file system is synced before each power loss.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, list_descendants, read_arguments, run_case, send_signal, wait_until
from harness.operator_support import DevCluster
from harness.power_support import IS_CONTROL, FaultyDisk

ROUND_COUNT = 6


def check_dev():
    dev = DevCluster()
    disk = FaultyDisk(dev.directory / "disk")
    dev.data_directory = disk.mount_path / "dev"
    dev.description_path, backup_path = dev.data_directory / "cluster.json", disk.mount_path / "backup.bin"

    def cut_power():
        if IS_CONTROL:
            disk.sync_file_system()
        for signal_number in (signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL):
            if signal_number == signal.SIGKILL:
                disk.shut_down_file_system()
            for pid in list_descendants():
                if str(disk.mount_path) in " ".join(read_arguments(pid)):
                    send_signal(pid, signal_number)
        dev.process.wait(30)
        disk.unmount_file_system()
        disk.mount_file_system()

    dev.start_process()
    token = dev.read_description()["api_token"]
    for session_id in ("running", "evicted"):
        dev.require_cli("session", "create", session_id, "--memory", "16MiB", "--disk", "16MiB")
    for index in range(ROUND_COUNT):
        for session_id in ("running", "evicted"):
            dev.require_cli("session", "write", session_id, stdin=f"saved-{index}")
        dev.require_cli("session", "checkpoint", "running")
        dev.require_cli("session", "evict", "evicted", "--wait")
        dev.require_cli("session", "write", "running", stdin="unsaved")
        dev.require_cli("fleet", "backup", backup_path)
        backup = backup_path.read_bytes()
        cut_power()
        check_that(backup_path.read_bytes() == backup, f"round {index}: the backup is unchanged")
        dev.start_process()
        check_that(dev.read_description()["api_token"] == token, "the token is unchanged")
        check_equal(dev.read_disk("evicted", 7), f"saved-{index}", "the evicted session")
        is_reported = wait_until(lambda: dev.get_session("running")["rollback_required"], 10)
        check_that(is_reported, "the running session requires a rollback")
        dev.require_cli("session", "resume", "running", "--allow-rollback")
        check_equal(dev.read_disk("running", 7), f"saved-{index}", "the running session")
    for index, delay in enumerate([0.02, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.6, 0.9]):
        cut_power()
        dev.data_directory = disk.mount_path / f"dev-{index}"
        dev.spawn_process()
        time.sleep(delay)
        cut_power()
        dev.start_process()
        dev.require_cli("session", "create", "new", "--memory", "16MiB", "--disk", "16MiB")
        check_equal(dev.run_cli("session", "evict", "new", "--wait").returncode, 0, f"evict after a cut at {delay} s")


run_case(check_dev)
