#!/usr/bin/env python3
"""`template build --image` must keep a file's extended attributes, whatever their bytes (sandboxes.md, Templates).

Steps: build a template from an image whose upper layer has a file with the capabilities cap_dac_override and
cap_fowner. Their mask is the byte 0x0a. Read the attribute in a session.
Expected: the build succeeds, and the attribute is unchanged.
With --control the file has only cap_dac_override.
"""

import struct
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case
from harness.guest_network_support import IS_CONTROL, GuestCluster, build_image_template, isolate_network
from harness.image_support import create_member

CAPABILITIES = struct.pack("<5I", 0x02000001, 0x02 if IS_CONTROL else 0x0A, 0, 0, 0)


def check_attribute() -> None:
    isolate_network()
    cluster = GuestCluster(1)
    headers = {"SCHILY.xattr.security.capability": CAPABILITIES.decode()}
    result = build_image_template(cluster, "image", [create_member("srv/tool", b"x", mode=0o755, pax_headers=headers)])
    if check_that(result.returncode == 0, "the build succeeds", result.stderr.strip()):
        cluster.create_guest("s1", template="image")
        output = cluster.run_python("s1", "import os; print(os.getxattr('/srv/tool', 'security.capability').hex())")
        check_equal(output, CAPABILITIES.hex(), "the attribute in the guest")


run_case(check_attribute)
