#!/usr/bin/env python3
"""`nohup sandplane session exec` must keep its command running after a hangup.

Steps: start it under `nohup`, and send it SIGHUP, as a logout does.
Expected: the command finishes, and the exit code is 0. --control sends no signal.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_equal, run_case
from harness.runner import BINARY


def check_hangup():
    cluster = QemuCluster(1)
    cluster.create_session("s1", template="base")
    argv = ["nohup", BINARY, "session", "exec", "--coordinators", cluster.coordinators[0].url]
    argv += ["--api-token-file", cluster.get_token_path("client"), "s1"]
    argv += ["sh", "-c", "echo started; sleep 5; echo finished"]
    process = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert process.stdout.readline() == b"started\n", "the command did not start"
    time.sleep(1)
    if "--control" not in sys.argv:
        process.send_signal(signal.SIGHUP)
    check_equal((process.stdout.read(), process.wait(60)), (b"finished\n", 0), "the output and the exit code")


run_case(check_hangup)
