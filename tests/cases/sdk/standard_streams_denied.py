#!/usr/bin/env python3
"""The default user must be able to open /dev/stdin, /dev/stdout and /dev/stderr.

Steps: run a command with a redirection to each, as root and as the default user.
Expected: every command succeeds.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case

COMMANDS = ["echo text > /dev/stdout", "echo warning > /dev/stderr && echo text", ": < /dev/stdin && echo text"]


def check_standard_streams():
    QemuCluster(1)
    sandbox, failure_counts = Sandbox.create(), {"root": 0, "user": 0}
    for user in failure_counts:
        for command in COMMANDS:
            result = get_stdout(sandbox, command, user=user, stdin=True)
            failure_counts[user] += not check_equal(result, "text\n", f"{user}: {command}")
    return f"redirections that failed: {failure_counts['user']} of 3 as user, {failure_counts['root']} of 3 as root"


run_case(check_standard_streams)
