#!/usr/bin/env python3
"""A `dev` that does not finish starting must not kill the VMs that a killed `dev` left for adoption.

Steps: start `dev`. Checkpoint the session `saved` and write to it again; write to the session `unsaved`. Send SIGHUP
to `dev`, as a closed terminal does. Then make one start fail, and start `dev` normally. There are two variants:
  store      `dev` uses an external store, which is not running yet at the first attempt. `dev` exits with 1.
  interrupt  `dev` gets SIGINT while its nodes start. `dev` exits with 0.
--control leaves the failed start out.
Expected: both sessions return their last acknowledged write without a rollback (configuration.md, "If `dev` itself is
killed").
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, list_descendants, run_case, send_request, wait_until
from harness.cluster import Node
from harness.operator_support import IS_CONTROL, DevCluster


def start_store(store):
    store.start_process()
    assert wait_until(lambda: send_request(store.port, "GET", "/healthz").status == 200, 20), "no store after 20 s"


def check_variant(variant):
    dev, flags = DevCluster(), ["--hosts", "1"]
    if variant == "store":
        store = Node(dev.directory, "store")
        for name in ("key", "admin"):
            (dev.directory / name).write_text(f"{name}-0123456789abcdef")
        key_flags = ["--s3-secret-key-file", dev.directory / "key"]
        store.arguments = ["store", "--listen", f"127.0.0.1:{store.port}", "--data-dir", store.data_directory]
        store.arguments += [*key_flags, "--store-admin-token-file", dev.directory / "admin"]
        start_store(store)
        flags += ["--s3-endpoint", store.url, *key_flags]
    dev.start_process(*flags)
    for session_id in ("saved", "unsaved"):
        dev.require_cli("session", "create", session_id)
    dev.require_cli("session", "write", "saved", stdin="old")
    dev.require_cli("session", "checkpoint", "saved")
    for session_id in ("saved", "unsaved"):
        dev.require_cli("session", "write", session_id, stdin="new")
    node_pids = {node["pid"] for key in ("coordinators", "hosts") for node in dev.read_description()[key]}
    dev.stop_process(signal.SIGHUP)
    assert wait_until(lambda: not node_pids & set(list_descendants()), 10), "the nodes outlive dev"
    if not dev.list_vms():
        print(f"{variant}: dev left no VM after SIGHUP")

    if not IS_CONTROL:
        if variant == "store":
            store.stop_process(signal.SIGTERM)
            dev.spawn_process(*flags)
            dev.process.wait(60)
            start_store(store)
        else:
            dev.spawn_process(*flags)
            assert wait_until(lambda: list_descendants(dev.process.pid), 10, 0.005), "dev starts no node"
            dev.stop_process(signal.SIGINT)
        print(f"{variant}: dev exited with {dev.process.returncode}, output {dev.read_log().strip()[:160]!r}")
        print(f"{variant}: {len(dev.list_vms())} of 2 VMs are alive")

    dev.start_process(*flags)
    results = [dev.read_disk(session_id, 3) for session_id in ("saved", "unsaved")]
    for session_id, result in zip(("saved", "unsaved"), results, strict=False):
        check_equal(result, "new", f"{variant}: disk of session {session_id}")
    dev.stop_process()
    return sum(result != "new" for result in results)


def check_failed_start():
    return f"{sum(map(check_variant, ['store', 'interrupt']))} of 4 sessions lost acknowledged writes"


run_case(check_failed_start)
