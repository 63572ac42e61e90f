#!/usr/bin/env python3
"""Process 1 must restart the guest agent after a command has changed the mode of its executable (e2b.md: Restarts).

Steps: as root, run `chmod -R 644 /run`, and kill the agent. Expected: a command runs within 40 s.
--control uses mode 755.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, get_stdout, run_case, wait_until


def check_restart():
    _cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.commands.run(f"chmod -R {755 if '--control' in sys.argv else 644} /run", user="root")
    capture_result(sandbox.commands.run, "kill -9 $PPID", user="root", timeout=10)
    time.sleep(1)
    has_answered = wait_until(lambda: get_stdout(sandbox, "echo ok", timeout=10) == "ok\n", 40, 0.5)
    check_that(has_answered, "a command runs after the restart", f"is_running={capture_result(sandbox.is_running)}")


run_case(check_restart)
