#!/usr/bin/env python3
"""A handle from `open_guest` must wait for a slow resume also if its cached binding names a host that is off.

Steps: write through a handle, evict the session, and kill its former host. Limit the store so that the eager restore on
the other host takes over 40 s. Read through the same handle, and through a new one. Needs cargo or RUST_CLIENT_DRIVER.
Expected: both reads succeed (api.md: 15 minutes for a call that waits for a transfer; the handle "resumes when the host
rejects it or cannot be reached").
With --control the former host is drained instead, so it rejects the binding.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.leads_support import IS_CONTROL, RustClient, build_client_driver

DRIVER = build_client_driver()


def check_cached_binding():
    cluster = Cluster(2, host_flags="--eager-restore")
    session = cluster.create_session("s1", os.urandom(8 * MIB))
    client = RustClient(DRIVER, cluster)
    for name in ("cached", "new"):
        client.call_method("open_guest", guest=name, id="s1")
    assert "value" in client.call_method("write", guest="cached", data="data"), "the write failed"
    cluster.evict_session("s1")
    cluster.set_draining(session["host"], True)
    if not IS_CONTROL:
        cluster.hosts[session["host"]].crash_host()
    cluster.set_store_profile(download_bandwidth="180kB")
    reads = {name: client.start_call("read", guest=name, length=4) for name in ("cached", "new")}
    for name, read in reads.items():
        check_that(read.result(150).get("value", {}).get("data") == "data", f"the {name} handle reads", read.result())
    return ", ".join(
        f"{name}: {it.result().get('outcome', 'ok')} after {it.result()['elapsed']} s" for name, it in reads.items()
    )


run_case(check_cached_binding)
