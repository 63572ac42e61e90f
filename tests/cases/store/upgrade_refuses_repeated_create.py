#!/usr/bin/env python3
"""An `Idempotency-Key` names one sandbox, and its repeat returns that sandbox (docs/e2b.md), also after the upgrade.

Needs RELEASED_PROGRAM, the binary of e5be025f.
Steps: with that binary, create a sandbox with a key. Follow steps 1 to 3 of the changelog, and repeat the same request.
Expected: 201 and the same sandbox. With --control the adapter only restarts.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.operator_support import install_binary
from harness.store_support import IS_CONTROL, build_small_template, call_adapter, start_adapter, wait_for_adapter
from harness.upgrade_support import replace_nodes, stage_binary


def check_repeat():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1)
    build_small_template(cluster, "base", b"base")
    adapter = start_adapter(cluster)

    def create_sandbox():
        body, headers = {"templateID": "base", "timeout": 300}, {"Idempotency-Key": "job-1"}
        return call_adapter(adapter, cluster.tokens["client"], "POST", "/sandboxes", body, **headers)

    first = create_sandbox()
    assert first.status == 201, f"create: {first}"
    if IS_CONTROL:
        adapter.stop_process(signal.SIGTERM)
        adapter.start_process()
    else:
        stage_binary(cluster)
        replace_nodes(cluster, [*cluster.nodes[1:], adapter])
    wait_for_adapter(adapter)
    repeat = create_sandbox()
    check_equal((repeat.status, repeat.json.get("sandboxID")), (201, first.json["sandboxID"]), "the repeat")
    return repr(repeat)


run_case(check_repeat)
