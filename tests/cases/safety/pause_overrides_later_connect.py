#!/usr/bin/env python3
"""A pause must not evict a sandbox again after a later connect has succeeded.

Steps: write 30 MiB and start a pause with uploads limited to 20 MB/s. While the session is `evicting`, connect from
another client and run a command that outlasts --eviction-grace-period. It is a race, so try up to 8 times.
Expected: each command completes. The pause may complete first, or fail.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case, start_task


def check_connect_during_pause():
    cluster = QemuCluster(host_flags="--eviction-grace-period 1s")
    sandbox = Sandbox.create()
    cluster.set_store_profile(upload_bandwidth="20MB")
    for attempt in range(1, 9):
        sandbox.commands.run("head -c 30M /dev/urandom > /dev/shm/payload")
        pause = start_task(sandbox.pause)
        assert cluster.wait_for_state(sandbox.sandbox_id, ["evicting"], 10), "the state `evicting` was not observed"
        result = get_stdout(Sandbox.connect(sandbox.sandbox_id), "sleep 3; echo done")
        print(f"result of pause {attempt}: {pause.result(60)!r}")
        if not check_equal(result, "done\n", f"command after connect {attempt}"):
            return f"attempt {attempt}: {type(result).__name__} after a successful connect"
    return "8 of 8 commands completed"


run_case(check_connect_during_pause)
