#!/usr/bin/env python3
"""`localhost` and the guest's host name must resolve in a template from `docker export`.

Reports: https://github.com/vm0-ai/vm0/pull/8012, https://github.com/lensapp/lens-sandbox/issues/268
Steps: build a template from the Debian archive with empty /etc/hosts, /etc/hostname and /etc/resolv.conf, as `docker
export` writes them. In a sandbox, listen on 127.0.0.1, connect to `localhost`, and resolve the host name.
Expected: both succeed, as they do under `docker run`.
With --control the archive keeps the /etc/hosts that templates/debian/build-inputs writes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case
from harness.image_support import create_member, run_template_build, write_rootfs

EMPTY_NAMES = [".dockerenv", "etc/hostname", "etc/resolv.conf", *([] if "--control" in sys.argv else ["etc/hosts"])]
STATEMENTS = {
    "connect to localhost": 'server = create_server(("127.0.0.1", 3000)); create_connection(("localhost", 3000))',
    "resolve the host name": "gethostbyname(gethostname())",
}


def check_names() -> str:
    cluster = QemuCluster(1)
    rootfs = write_rootfs(cluster.directory / "rootfs.tar", map(create_member, EMPTY_NAMES))
    result = run_template_build(cluster, "exported", rootfs)
    assert result.returncode == 0, result.stderr
    sandbox, passed_count = Sandbox.create("exported"), 0
    for description, statement in STATEMENTS.items():
        output = get_stdout(sandbox, f"python3 -c 'from socket import *; {statement}; print(\"ok\")' 2>&1 | tail -1")
        passed_count += check_equal(output, "ok\n", description)
    return f"{passed_count} of {len(STATEMENTS)} names resolve"


run_case(check_names, timeout=400)
