#!/usr/bin/env python3
"""`template build --image` must apply whiteouts as the OCI image specification says (sandboxes.md, Templates).

Steps: build a template from Debian, whose `bin` is a link to `usr/bin`, and a layer that deletes `bin/tac`. That layer
also replaces the link `var/lock` with an opaque directory, and has a hard link to `bin/nl`. Needs root.
Expected: a session lacks /usr/bin/tac, keeps /usr/bin/nl, and has one file under both of its names.
With --control the layer names `usr/bin`.
"""

import sys
import tarfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case
from harness.guest_network_support import IS_CONTROL, GuestCluster, build_image_template, isolate_network
from harness.image_support import create_member


def check_whiteouts() -> None:
    isolate_network()
    cluster, directory = GuestCluster(1), "usr/bin" if IS_CONTROL else "bin"
    members = [
        create_member(f"{directory}/.wh.tac"),
        create_member("var/lock/.wh..wh..opq"),
        create_member("var/lock", type=tarfile.DIRTYPE, mode=0o755),
        create_member("srv/nl", type=tarfile.LNKTYPE, linkname=f"{directory}/nl", mode=0o755),
    ]
    result = build_image_template(cluster, "image", members)
    if check_that(result.returncode == 0, "the build succeeds", result.stderr.strip()):
        cluster.create_guest("s1", template="image")
        for condition in ("! -e /usr/bin/tac", "/srv/nl -ef /usr/bin/nl", "! -L /var/lock -a -d /var/lock"):
            check_equal(cluster.run_command("s1", "test", *condition.split())[0], 0, f"test {condition}")


run_case(check_whiteouts)
