#!/usr/bin/env python3
"""A command with `--cluster` must not act on the cluster that an environment variable names.

Steps: start a cluster and a `dev`, and create the session `s1` in both. Export SANDPLANE_COORDINATORS and
SANDPLANE_API_TOKEN_FILE for the first. Run `session delete s1 --cluster DEV_DIRECTORY`.
Expected: the first cluster keeps its session. The command deletes that of `dev`, or is refused.
Options: --control exports nothing.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.runner import BINARY


def check_target_cluster():
    cluster = Cluster(1)
    cluster.create_idle_session("s1", b"work")
    directory = cluster.directory / "dev"
    argv = [BINARY, "dev", "--data-dir", directory, "--port", "0", "--hosts", "1"]
    subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    assert wait_until((directory / "cluster.json").exists, 60), "dev is not ready after 60 s"
    subprocess.run([BINARY, "session", "create", "s1", "--cluster", directory], check=True, capture_output=True)
    environment = dict(os.environ)
    if "--control" not in sys.argv:
        environment["SANDPLANE_COORDINATORS"] = ",".join(node.url for node in cluster.coordinators)
        environment["SANDPLANE_API_TOKEN_FILE"] = str(cluster.get_token_path("operator"))
    argv = [BINARY, "session", "delete", "s1", "--cluster", directory]
    result = subprocess.run(argv, env=environment, capture_output=True, text=True)
    check_equal(cluster.read_disk("s1", 4).body, b"work", "the session of the cluster that --cluster does not name")
    return f"exit code {result.returncode}, stderr={result.stderr!r}"


run_case(check_target_cluster)
