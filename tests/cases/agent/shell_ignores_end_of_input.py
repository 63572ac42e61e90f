#!/usr/bin/env python3
"""`session shell` must exit at the end of its standard input.

Steps: pipe two lines into `session shell`, as `echo ... | sandplane session shell ID` does.
Expected: it runs them, and exits with 0 within 20 s. --control closes the input only after the shell has run them.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, capture_result, check_equal, run_case, wait_until
from harness.runner import BINARY


def check_exit():
    cluster = QemuCluster(1)
    cluster.create_session("s1", template="base")
    argv = [BINARY, "session", "shell", "s1", "--coordinators", cluster.coordinators[0].url]
    argv += ["--api-token-file", cluster.get_token_path("client")]
    output_path = cluster.directory / "output"
    with output_path.open("wb") as output:
        process = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=output)
    process.stdin.write(b"true\necho result=$((6 * 7))\n")
    process.stdin.flush()
    if "--control" not in sys.argv:
        process.stdin.close()
    assert wait_until(lambda: b"result=42" in output_path.read_bytes(), 60), "the shell did not run its input"
    time.sleep(2)
    process.stdin.close()
    result = capture_result(process.wait, 20)
    check_equal(result if isinstance(result, int) else "still running after 20 s", 0, "the exit code")


run_case(check_exit)
