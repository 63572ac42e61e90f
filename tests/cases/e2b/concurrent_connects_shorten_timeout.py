#!/usr/bin/env python3
"""Two concurrent `connect` calls on a paused sandbox must leave the longer timeout.

The first call resumes the sandbox, and the second cannot shorten the timeout of a running one. Either order of
`connect(timeout=3600)` and `connect(timeout=10)` therefore gives 3600 s.

Steps: 60 times, pause a sandbox, make both calls at once, and read `end_at`.
Expected: whenever both calls succeed, the timeout is 3600 s.

`--control` makes the calls one after the other, in alternating order.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, map_concurrently, run_case

IS_CONTROL = "--control" in sys.argv
ROUND_COUNT = 60
LONG_TIMEOUT, SHORT_TIMEOUT = 3600, 10


def check_concurrent_connects():
    QemuCluster(1)
    sandbox, shortened_count = Sandbox.create(), 0

    def connect_sandbox(timeout):
        return Sandbox.connect(sandbox.sandbox_id, timeout=timeout)

    for index in range(ROUND_COUNT):
        sandbox.set_timeout(600)
        sandbox.pause()
        timeouts = [LONG_TIMEOUT, SHORT_TIMEOUT] if index % 2 else [SHORT_TIMEOUT, LONG_TIMEOUT]
        results = list(map(connect_sandbox, timeouts)) if IS_CONTROL else map_concurrently(connect_sandbox, timeouts)
        remaining_seconds = sandbox.get_info().end_at.timestamp() - time.time()
        if all(isinstance(result, Sandbox) for result in results) and remaining_seconds < LONG_TIMEOUT - 60:
            shortened_count += 1
    check_equal(shortened_count, 0, f"rounds that end with a timeout below {LONG_TIMEOUT} s")
    return f"{shortened_count} of {ROUND_COUNT} rounds lost the longer timeout"


run_case(check_concurrent_connects)
