#!/usr/bin/env python3
"""`session shell` must deliver every byte of a piped input, or end with an error.

Steps: pipe one line into `session shell`, which writes a word of 6,000 bytes to a file. Do that three times.
Expected: the file has 6,000 bytes, or the client exits with another code than 0.
With --control the word has 3,000 bytes.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import capture_result, check_that, run_case
from harness.agent_support import IS_CONTROL, start_cli
from harness.guest_network_support import GuestCluster

BYTE_COUNT = 3000 if IS_CONTROL else 6000


def check_input() -> str:
    cluster, results = GuestCluster(1), []
    cluster.create_guest("s1")
    for index in range(3):
        path = f"/tmp/word-{index}"
        process = start_cli(cluster, "session", "shell", "s1", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        capture_result(process.communicate, f">{path} printf %s {'a' * BYTE_COUNT}\n".encode(), 30)
        exit_code = process.poll()
        process.kill()
        file_size = cluster.run_command("s1", "stat", "-c", "%s", path)[1]
        results.append(f"exit code {exit_code}, {file_size} of {BYTE_COUNT} bytes")
        check_that(exit_code not in (0, None) or file_size == str(BYTE_COUNT), "all input, or an error", results[-1])
    return "; ".join(results)


run_case(check_input, 240)
