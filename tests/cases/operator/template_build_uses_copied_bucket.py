#!/usr/bin/env python3
"""`template build` with a copy of the bucket must not register a template that the cluster's store lacks.

Steps: copy all objects to a second store, and build a template with its endpoint. If that fails, build it with the
original endpoint. Create a session from the template.
Expected: "a wrong bucket [...] only delays work": the session starts.
With --control the first build has the original endpoint.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.move_support import start_store_copy


def check_build():
    cluster = Cluster(1)
    store = cluster.store if "--control" in sys.argv else start_store_copy(cluster)
    image_path = cluster.directory / "disk.img"
    image_path.write_bytes(b"base" * 4096)
    arguments = ["--memory", "16MiB", "--disk", "16MiB", "--disk-image", image_path]
    store_arguments = ["--s3-endpoint", store.url, *cluster.store_arguments[2:]]
    build = cluster.run_cli("template", "build", "base", *arguments, *store_arguments)
    if build.returncode != 0:
        cluster.build_template("base", *arguments)
    response = cluster.call_api("POST", "sessions", {"id": "work", "template": "base"}, timeout=90)
    check_equal(response.status, 201, f"the status of the create ({response})")
    return f"the first build exited with {build.returncode}: {build.stderr[-150:].strip()}"


run_case(check_build)
