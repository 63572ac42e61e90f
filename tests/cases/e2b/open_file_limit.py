#!/usr/bin/env python3
"""Commands must not inherit the kernel's initial limit of 1024/4096 files.

Steps: run `ulimit -n 65536`; raise the soft limit to the hard limit and open 5,000 files.
Expected: both succeed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case

PROGRAM = """
import resource
hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
print(len([open("/etc/passwd", "rb", buffering=0) for _ in range(5000)]))
"""


def check_open_file_limit():
    QemuCluster()
    sandbox = Sandbox.create()
    soft_limit, hard_limit = sandbox.commands.run("ulimit -Sn; ulimit -Hn").stdout.split()
    check_equal(get_stdout(sandbox, "ulimit -n 65536 && echo raised"), "raised\n", "ulimit -n 65536")
    sandbox.files.write("open_files.py", PROGRAM)
    check_equal(get_stdout(sandbox, "python3 open_files.py 2>&1 | tail -1"), "5000\n", "5000 open files")
    return f"open-file limit: {soft_limit} soft, {hard_limit} hard"


run_case(check_open_file_limit)
