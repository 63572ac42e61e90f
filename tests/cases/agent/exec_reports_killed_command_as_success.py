#!/usr/bin/env python3
"""`session exec` must not exit with 0 after it has killed its command.

Steps: read the first line of its output and close the pipe, as `| head -1` or `| grep -q` does. The command prints
another line, and then creates a file.
Expected: the exit code is 0 only if the file exists. --control reads all output.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_that, run_case
from harness.runner import BINARY


def check_exit_code():
    cluster = QemuCluster(1)
    cluster.create_session("s1", template="base")
    argv = [BINARY, "session", "exec", "--coordinators", cluster.coordinators[0].url]
    argv += ["--api-token-file", cluster.get_token_path("client"), "s1"]
    script = "echo first; sleep 1; echo second; sleep 3; touch result"
    process = subprocess.Popen([*argv, "sh", "-c", script], stdout=subprocess.PIPE)
    assert process.stdout.readline() == b"first\n", "the command did not start"
    if "--control" not in sys.argv:
        process.stdout.close()
    exit_code = process.wait(60)
    time.sleep(5)
    has_finished = subprocess.run([*argv, "test", "-e", "result"]).returncode == 0
    check_that((exit_code == 0) == has_finished, "exit code 0 means success", f"{exit_code=}, {has_finished=}")


run_case(check_exit_code)
