#!/usr/bin/env python3
"""PATH in `envs` must reach the command.

Steps: put two programs named `tool` into /usr/local/bin and /opt/project/bin. Give PATH, with the second directory
first, in the `envs` of create and in those of one command. Run `tool`.
Expected: the program in /opt/project/bin runs.
Options: --control passes the same value in PROJECT_PATH, and the command copies it to PATH.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case

IS_CONTROL = "--control" in sys.argv
VARIABLES = {"PROJECT_PATH" if IS_CONTROL else "PATH": "/opt/project/bin:/usr/local/bin:/usr/bin:/bin"}
COMMAND = "PATH=$PROJECT_PATH; tool" if IS_CONTROL else "tool"


def create_sandbox(**options):
    sandbox = Sandbox.create(**options)
    sandbox.files.write("/usr/local/bin/tool", "#!/bin/sh\necho system\n")
    sandbox.files.write("/opt/project/bin/tool", "#!/bin/sh\necho project\n")
    sandbox.commands.run("chmod +x /usr/local/bin/tool /opt/project/bin/tool")
    return sandbox


def check_path():
    QemuCluster(host_count=1)
    check_equal(get_stdout(create_sandbox(envs=VARIABLES), COMMAND), "project\n", "envs of create")
    check_equal(get_stdout(create_sandbox(), COMMAND, envs=VARIABLES), "project\n", "envs of a command")


run_case(check_path)
