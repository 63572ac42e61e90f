#!/usr/bin/env python3
"""The daemon of a finished command must not block an interrupted roll with --batch-size 2.

Steps: roll three hosts. The command runs for 4 s on host-1; on the others it starts a daemon and ends. Send SIGTERM to
the roll once host-3 is done. Wait until the command of host-1 has ended, and continue the roll.
Expected: the roll continues. The interrupted command has ended, and has started no daemon.
With --control the commands start no daemon.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.runner import BINARY

DAEMON_COMMAND = "true" if "--control" in sys.argv else "sleep 30 >/dev/null 2>&1 &"
SCRIPT = f"""touch $ROLL_HOST.started
if [ $ROLL_HOST = host-1 ]; then
    [ -e host-1.ended ] || sleep 4
    touch host-1.ended
else
    {DAEMON_COMMAND}
fi
"""


def check_continuation():
    cluster = Cluster(3)
    directory = cluster.directory
    argv = [os.path.abspath(BINARY), "fleet", "roll", "--no-restart", "--batch-size", "2"]
    argv += ["--coordinators", ",".join(node.url for node in cluster.coordinators)]
    argv += ["--api-token-file", cluster.get_token_path("operator"), "--", "sh", "-c", SCRIPT]
    roll = subprocess.Popen(argv, cwd=directory, stderr=subprocess.DEVNULL)
    assert wait_until((directory / "host-3.started").exists, 10), "the command of host-3 has not started"
    time.sleep(1)
    assert not (directory / "host-1.ended").exists(), "the command of host-1 ended before the interruption"
    roll.terminate()
    roll.wait(10)
    assert wait_until((directory / "host-1.ended").exists, 10), "the command of host-1 has not ended"
    time.sleep(1)
    result = subprocess.run(argv, cwd=directory, capture_output=True, text=True, timeout=20)
    check_equal(result.returncode, 0, "the exit code of the continued roll")
    return f"exit code {result.returncode}: {result.stderr.strip()[-170:]}"


run_case(check_continuation)
