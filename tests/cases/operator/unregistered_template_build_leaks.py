#!/usr/bin/env python3
"""The objects of an interrupted `template build` must be collected although its name is never registered.

Steps: with --sweep-interval 1s, send SIGTERM to `template build` once it has stored a pack. Build a template with
another name, and wait for up to 30 sweep intervals.
Expected: no object of the interrupted build remains.
With --control the second build has the name of the first.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import build_random_template
from harness.operator_support import IS_CONTROL, spawn_cli


def check_unregistered_build():
    cluster = Cluster(1, coordinator_flags="--sweep-interval 1s", store_profile={"upload_bandwidth": "20MB"})
    image_path = cluster.directory / "large.img"
    image_path.write_bytes(os.urandom(96 * MIB))
    arguments = ("template", "build", "first", "--disk-image", image_path, *cluster.store_arguments)
    build = spawn_cli(cluster, "build.txt", *arguments)
    pack_paths = wait_until(lambda: cluster.list_objects(".pack"), 30, 0.02)
    assert pack_paths, "the build stored no pack"
    build.send_signal(signal.SIGTERM)
    assert build.wait(30) != 0, "the build ended before the signal"
    build_random_template(cluster, "first" if IS_CONTROL else "second", MIB)

    is_collected = wait_until(lambda: not any(map(Path.exists, pack_paths)), 30)
    figure = f"{sum(map(Path.exists, pack_paths))} of {len(pack_paths)} packs of the interrupted build remain"
    check_that(is_collected, "the packs are collected within 30 sweep intervals", figure)
    return figure


run_case(check_unregistered_build)
