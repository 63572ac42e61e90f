#!/usr/bin/env python3
"""`template build` must register its template on a store that is slow, but answers every request.

Steps: set the store's get_latency to 4 s (--latency DURATION). Build a template of 4 KiB. Resume an idle session.
Expected: the build exits with 0 within 130 s. With --control the latency is 3 s.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, start_task, wait_until
from harness.operator_support import IS_CONTROL, spawn_cli

LATENCY = sys.argv[sys.argv.index("--latency") + 1] if "--latency" in sys.argv else "3s" if IS_CONTROL else "4s"


def check_template():
    cluster = Cluster(1)
    cluster.create_idle_session("work", b"data")
    cluster.set_store_profile(get_latency=LATENCY)
    path, start_time = cluster.directory / "image", time.monotonic()
    path.write_bytes(os.urandom(4096))
    flags = ("--disk-image", path, "--memory", "1MiB", "--disk", "1MiB", *cluster.store_arguments)
    build = spawn_cli(cluster, "build.log", "template", "build", "base", *flags)
    read = start_task(cluster.read_disk, "work", 4, timeout=100)
    verification = start_task(cluster.call_api, "POST", "hosts/host-1/verify", timeout=100)
    if wait_until(lambda: any("templates" in str(it) for it in cluster.list_objects("manifest")), 60):
        print(f"the manifest is stored after {time.monotonic() - start_time:.0f} s")
    wait_until(lambda: build.poll() is not None, 130 - (time.monotonic() - start_time))
    check_equal(build.poll(), 0, f"exit code after {time.monotonic() - start_time:.0f} s")
    print(f"read: {read.result()}; verification: {verification.result()}; output: {build.read_log()!r}")
    if build.poll() is None:
        cluster.set_store_profile()
        start_time = time.monotonic()
        print(f"without latency the build exits with {build.wait(60)} after {time.monotonic() - start_time:.0f} s")


run_case(check_template, 280)
