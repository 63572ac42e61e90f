#!/usr/bin/env python3
"""The objects of a `template build` that was interrupted must be collected by the sweep.

Steps: with --sweep-interval 1s, send SIGTERM to `template build` once it has stored a pack. Build the same name again,
and wait for up to 30 sweep intervals. --control leaves the interrupted build out.
Expected: the store keeps only the objects of the registered upload (configuration.md, --sweep-interval).
"""

import json
import os
import signal
import sys
from pathlib import Path
from urllib.parse import unquote

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.operator_support import IS_CONTROL, spawn_cli


def check_template_leak():
    cluster = Cluster(1, coordinator_flags="--sweep-interval 1s")
    image_path = cluster.directory / "disk.img"
    image_path.write_bytes(os.urandom(96 * MIB))
    arguments = ("--disk-image", image_path, "--memory", "1MiB", "--disk", "96MiB")
    if not IS_CONTROL:
        cluster.set_store_profile(upload_bandwidth="20MB")
        build = spawn_cli(cluster, "build.txt", "template", "build", "base", *arguments, *cluster.store_arguments)
        assert wait_until(lambda: cluster.list_objects(".pack"), 30, 0.02), "the build stored no pack"
        build.send_signal(signal.SIGTERM)
        assert build.wait(30) != 0, "the build ended before the signal"
        cluster.set_store_profile()
    cluster.build_template("base", *arguments)
    upload_id = json.loads(cluster.run_cli("template", "list", "--json").stdout)["templates"][0]["upload_id"]

    def list_orphans():
        return [it for it in cluster.list_objects("templates") if f"{upload_id:016x}" not in unquote(it.name)]

    wait_until(lambda: not list_orphans(), 30)
    figure = f"{len(list_orphans())} unreferenced objects, {sum(it.stat().st_size for it in list_orphans()) // MIB} MiB"
    check_that(not list_orphans(), "no object of another upload remains", figure)
    return figure


run_case(check_template_leak)
