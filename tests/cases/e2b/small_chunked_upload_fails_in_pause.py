#!/usr/bin/env python3
"""A small upload that races a pause must be sent again, also without Content-Length.

The JavaScript SDK sends every `files.write` with `Transfer-Encoding: chunked`, even one of a single byte.

Steps: for 40 s, pause a sandbox repeatedly, while 4 clients upload one byte in that way.
Expected: no upload fails because the host refused its binding.

`--control` sends Content-Length, as the Python SDK does.
"""

import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, map_concurrently, run_case, send_request, start_task

DURATION_SECONDS, CLIENT_COUNT = 40, 4


def check_uploads():
    cluster = QemuCluster(1)
    sandbox, deadline = Sandbox.create(), time.monotonic() + DURATION_SECONDS
    headers = {"E2b-Sandbox-Id": sandbox.sandbox_id, "X-Access-Token": sandbox._envd_access_token}

    def repeat_call(function):
        results = []
        while time.monotonic() < deadline:
            results.append(capture_result(function))
            time.sleep(random.random() / 5)
        return results

    def upload_byte():
        body = b"1" if "--control" in sys.argv else iter([b"1"])
        return send_request(cluster.adapter.port, "POST", "/files?path=file", None, body, 30, headers)

    start_task(repeat_call, sandbox.pause)
    responses = [it for results in map_concurrently(repeat_call, [upload_byte] * CLIENT_COUNT) for it in results]
    refusals = [response for response in responses if b"409 Conflict" in response.body]
    check_that(not refusals, "no upload is refused", refusals[:1])
    return f"{len(refusals)} of {len(responses)} uploads were refused and not sent again"


run_case(check_uploads)
