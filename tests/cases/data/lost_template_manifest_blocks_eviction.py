#!/usr/bin/env python3
"""An eviction must end although the restarted agent cannot read the manifest of a partly loaded VM's template.

Steps: create a session from a template of 64 MiB on a slow store, and write to it. Overwrite the template's manifest
with zeros, restart the agent with an empty cache, remove the store's limit, and drain the host.
Expected: within 40 s the session is saved or is reported as lost (architecture.md: a drain always ends). It has its
write once the manifest is put back.
With --control the manifest stays.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, build_random_template, describe_session, restart_agent

DATA = b"acknowledged"


def check_eviction():
    cluster = Cluster(1, host_flags="--cache-size 0")
    host = cluster.hosts["host-1"]
    build_random_template(cluster, "base", 64 * MIB)
    cluster.set_store_profile(download_bandwidth="2MB")
    cluster.create_session("s1", DATA, template="base")
    (manifest_path,) = [path for path in cluster.list_objects("templates") if path.suffix == ".manifest"]
    manifest = manifest_path.read_bytes()
    if not IS_CONTROL:
        manifest_path.write_bytes(bytes(len(manifest)))
    restart_agent(host, erases_cache=True)
    cluster.set_store_profile()

    cluster.set_draining(host.name, True)
    is_settled = cluster.wait_for_state("s1", ["idle", "dead"], 40)
    figure = f"host {cluster.get_host(host.name)['state']}, session {describe_session(cluster, 's1')}"
    check_that(is_settled, "the session is idle or dead 40 s after the drain", figure)
    print(*host.log_path.read_text().splitlines()[-1:])
    if not IS_CONTROL:
        manifest_path.write_bytes(manifest)
    cluster.set_draining(host.name, False)
    has_write = wait_until(lambda: cluster.read_disk("s1", len(DATA), timeout=10).body == DATA, 40, 1)
    check_that(has_write, "the session has its write after the repair", describe_session(cluster, "s1"))
    return figure


run_case(check_eviction)
