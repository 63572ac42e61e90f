#!/usr/bin/env python3
"""A program that uses the Rust client of e5be025f must keep working after the upgrade, or the changelog must say so.

Needs RELEASED_PROGRAM, the binary of e5be025f. Its client commands stand for such a program.
Steps: with that binary, build a template and write to a session. Follow steps 1 to 4 of the changelog. Then list the
templates and read the session's history with the released client.
Expected: both calls succeed, unless the upgrade's notes tell the reader to rebuild such programs.
With --control the cluster is not upgraded.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.operator_support import IS_CONTROL, install_binary
from harness.upgrade_support import replace_nodes, roll_fleet, stage_binary

CHANGELOG_PATH = Path(__file__).resolve().parents[3] / "CHANGELOG.md"


def check_released_client():
    if re.search(r"(?i)rebuild[^\n]*Rust client", CHANGELOG_PATH.read_text().partition("\n## e5be025f")[0]):
        return "the changelog has the step"
    released_path = os.environ["RELEASED_PROGRAM"]
    install_binary(released_path)
    cluster = Cluster(2)
    image_path = cluster.directory / "image"
    image_path.write_bytes(b"image")
    cluster.build_template("base", "--memory-image", image_path, "--memory", MIB, "--disk", MIB)
    cluster.create_session("work", b"data", template="base")
    if not IS_CONTROL:
        stage_binary(cluster)
        replace_nodes(cluster, cluster.nodes[1:])
        assert cluster.read_disk("work", 4).body == b"data", "the session is unreadable after step 3"
        roll_fleet(cluster)
    for arguments in (("template", "list"), ("session", "history", "work")):
        argv = [released_path, *arguments, "--coordinators", ",".join(node.url for node in cluster.coordinators)]
        argv += ["--api-token-file", cluster.get_token_path("client")]
        result = subprocess.run(argv, capture_output=True, text=True, timeout=60)
        check_that(result.returncode == 0, f"{' '.join(arguments)} of the release exits with 0", result.stderr[:90])


run_case(check_released_client)
