#!/usr/bin/env python3
"""`template build --image` must accept a layer that adds a file below a symbolic link (sandboxes.md, Templates).

Steps: build a template from an image whose upper layer has only `var/run/setting`. In its lower layer, Debian's,
`var/run` is a link to `/run`. Read the file in a session. Needs root.
Expected: the build succeeds, and the guest reads /var/run/setting.
With --control the layer names the file `run/setting`.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case
from harness.guest_network_support import IS_CONTROL, GuestCluster, build_image_template, isolate_network
from harness.image_support import create_member
from harness.processes import enter_mount_namespace


def check_linked_parent() -> None:
    isolate_network()
    # A build that followed the link on the host must not reach the machine's /run.
    enter_mount_namespace()
    subprocess.run(["mount", "--no-mtab", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    cluster = GuestCluster(1)
    member = create_member("run/setting" if IS_CONTROL else "var/run/setting", b"value")
    result = build_image_template(cluster, "image", [member])
    if check_that(result.returncode == 0, "the build succeeds", result.stderr.strip()):
        cluster.create_guest("s1", template="image")
        check_equal(cluster.run_command("s1", "cat", "/var/run/setting"), (0, "value"), "the file in the guest")


run_case(check_linked_parent)
