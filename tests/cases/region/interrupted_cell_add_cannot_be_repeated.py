#!/usr/bin/env python3
"""After a failure of `cell add`, its repeat finishes it (cells.md: Adding a cell).

Steps: `cell add` is killed while it copies a template. It is repeated after the new cluster's sweep has deleted the
partial copy, which takes 6 to 12 h by default, and at most 25 s with --sweep-interval 1s.
Expected: the repeat succeeds. With --control it is sent at once.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, run_case, wait_until
from harness.region_support import IS_CONTROL, Region, describe_result, join_urls
from harness.runner import BINARY


def check_repeated_addition():
    region = Region(1, coordinator_flags="--sweep-interval 1s")
    first, new_cluster = region.cluster, region.start_cluster()
    image_path = first.directory / "image"
    image_path.write_bytes(os.urandom(40 * MIB))
    first.build_template("large", "--disk-image", image_path)
    cluster_id = new_cluster.call_api("GET", "cluster").json["id"]

    def list_copied_objects():
        return [path for path in first.list_objects(cluster_id) if "large" in path.name.split("%2F")]

    first.set_store_profile(upload_bandwidth=8_000_000)
    argv = [BINARY, "cell", "add", join_urls(new_cluster.coordinators), *first.store_arguments]
    argv += ["--coordinators", region.node.url, "--api-token-file", first.get_token_path("operator")]
    process = subprocess.Popen(list(map(str, argv)), stdout=subprocess.DEVNULL)
    assert wait_until(list_copied_objects, 30, 0.01), "cell add has copied no object"
    process.kill()
    assert process.wait(10) != 0, "cell add has ended before it was killed"
    first.set_store_profile()
    if not IS_CONTROL:
        print(f"the sweep has deleted the partial copy: {bool(wait_until(lambda: not list_copied_objects(), 40))}")
    result = region.add_cell(new_cluster)
    check_that(result.returncode == 0, "the repeat succeeds", describe_result(result))


run_case(check_repeated_addition)
