#!/usr/bin/env python3
"""Commands must get the environment variables that the image defines.

Reports: https://github.com/e2b-dev/infra/issues/2268, https://github.com/CircleCI-Public/chunk-cli/pull/295
Steps: `docker export` omits an image's ENV, and a user can keep it in a file. So put PATH and TOOL_HOME into
/etc/environment, the workaround of the second report, and a program into that PATH. Run the program in a sandbox.
Expected: it is found, and prints TOOL_HOME.
With --control the variables are exported by a script in /etc/profile.d.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case
from harness.image_support import create_member, run_template_build, write_rootfs

FILE_NAME, PREFIX = ("etc/profile.d/tool.sh", "export ") if "--control" in sys.argv else ("etc/environment", "")
ASSIGNMENTS = ["PATH=/opt/tool/bin:/usr/bin:/bin", "TOOL_HOME=/opt/tool"]


def check_environment() -> str:
    cluster = QemuCluster(1)
    members = [
        create_member(FILE_NAME, "".join(f"{PREFIX}{it}\n" for it in ASSIGNMENTS).encode()),
        create_member("opt/tool/bin/tool", b'#!/bin/sh\necho "$TOOL_HOME"\n', mode=0o755),
    ]
    result = run_template_build(cluster, "tool", write_rootfs(cluster.directory / "rootfs.tar", members))
    assert result.returncode == 0, result.stderr
    output = get_stdout(Sandbox.create("tool"), "tool 2>&1 | tail -1")
    check_equal(output, "/opt/tool\n", "the output of the image's program")
    return f"output: {output!r}"


run_case(check_environment, timeout=400)
