#!/usr/bin/env python3
"""An interrupted upload must not replace a file with a fragment.

Steps: write a file, and send the first half of an upload of 8 MiB to the same path. Then either close the connection,
or drain the host and send the second half. Read the file.
Expected: it has its previous content or the complete new content.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, capture_result, check_that, run_case, wait_until

PREVIOUS_CONTENT, NEW_CONTENT = b"previous content", b"x" * (8 * MIB)
HEADERS = {"Content-Type": "application/octet-stream", "Content-Length": str(len(NEW_CONTENT))}


def check_interrupted_uploads():
    cluster = QemuCluster(host_flags="--eviction-grace-period 1s")
    sandbox, figures = Sandbox.create(), []
    for interruption in ("none", "disconnect", "drain"):
        sandbox.files.write("data", PREVIOUS_CONTENT)
        binding = cluster.resume_session(sandbox.sandbox_id)["binding"]
        connection = cluster.start_guest_post(binding, "files?path=data", NEW_CONTENT[: 4 * MIB], HEADERS)
        time.sleep(2)
        if interruption == "drain":
            cluster.set_draining(binding["host"], True)
            wait_until(lambda: cluster.is_host_drained(binding["host"]), 20)
        if interruption != "disconnect":
            capture_result(connection.send, NEW_CONTENT[4 * MIB :])
            capture_result(connection.getresponse)
        connection.close()
        sandbox.commands.run("sleep 2")
        content = sandbox.files.read("data", format="bytes")
        if interruption == "none":
            assert content == NEW_CONTENT, f"an uninterrupted upload stored {len(content)} bytes"
            continue
        is_intact = check_that(content in (PREVIOUS_CONTENT, NEW_CONTENT), f"file is intact after a {interruption}")
        figures.append(f"{interruption}: {'intact file' if is_intact else 'fragment'} of {len(content)} bytes")
    return "; ".join(figures)


run_case(check_interrupted_uploads, host_options=["evict_on_drain"])
