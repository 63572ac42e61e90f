#!/usr/bin/env python3
"""`session cp` must not report a guest's timeout while it waits for its own source.

Steps: copy /dev/stdin, a pipe, to a guest with `--timeout 5s`. The producer writes 200,000 bytes, works for 10 s, and
writes as many again. --default-timeout omits the flag, and the producer works for 70 s.
Expected: the client exits with 0, and the file has 400,000 bytes.
With --control the producer works before its first write.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case
from harness.agent_support import IS_CONTROL, start_cli
from harness.guest_network_support import GuestCluster

PART_BYTES = 200_000
TIMEOUT_FLAGS, DELAY_SECONDS = ([], 70) if "--default-timeout" in sys.argv else (["--timeout", "5s"], 10)


def check_copy() -> str:
    cluster = GuestCluster(1)
    cluster.create_guest("s1")
    arguments = ["session", "cp", *TIMEOUT_FLAGS, "/dev/stdin", "s1:/tmp/data"]
    process = start_cli(cluster, *arguments, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    time.sleep(DELAY_SECONDS if IS_CONTROL else 0)
    process.stdin.write(bytes(PART_BYTES))
    process.stdin.flush()
    time.sleep(0 if IS_CONTROL else DELAY_SECONDS)
    error_output = process.communicate(bytes(PART_BYTES), 60)[1]
    check_equal((process.returncode, error_output), (0, b""), "exit code and stderr")
    check_equal(cluster.run_command("s1", "stat", "-c", "%s", "/tmp/data"), (0, str(2 * PART_BYTES)), "the file's size")
    return f"exit code {process.returncode}"


run_case(check_copy, 240)
