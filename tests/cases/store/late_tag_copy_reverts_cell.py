#!/usr/bin/env python3
"""After a tag change has succeeded, every cell must start the tagged build (cells.md). The fault model includes late
messages.

Steps: in a region of two cells, a template has the builds "old" and "new", and `default` is at "old". Move `default` to
"new" while the network delays the router's copy to cell 2, so the call fails. Move it back to "old", which succeeds.
The delayed copy then arrives.
Expected: a session in cell 2 starts from "old". With --control the copy arrives before the second move.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, send_request
from harness.clients_support import HttpProxy
from harness.store_support import IS_CONTROL, start_region


def check_tag():
    first, release_event = Cluster(1), threading.Event()
    second = Cluster(1, first_cell=first)
    release_event.set()

    def handle_request(head, _body, forward):
        if head.startswith(b"POST /v1/templates/base/tags"):
            release_event.wait(120)
        return forward()

    router = start_region(first, second, [HttpProxy(node.port, handle_request) for node in second.coordinators])

    def call_api(method, path, body=None):
        return send_request(router.port, method, f"/v1/{path}", first.tokens["operator"], body, 60)

    def move_tag(content):
        listing = call_api("GET", "templates").json
        upload_id = next(it["upload_id"] for it in listing["templates"] if content in it["tags"])
        return call_api(
            "POST", "templates/base/tags", {"tags": {"default": upload_id}, "generation": listing["generation"]}
        )

    for content in ("old", "new"):
        (path := first.directory / "image").write_bytes(content.encode().ljust(4096, b"\0"))
        arguments = ["--disk-image", path, "--memory", MIB, "--disk", MIB, *first.store_arguments]
        result = first.run_cli("template", "build", f"base:{content}", *arguments, coordinators=[router])
        assert result.returncode == 0, f"template build: {result.stderr}"
    assert (response := move_tag("old")).status == 200, response
    release_event.clear()
    first_status = move_tag("new").status
    if IS_CONTROL:
        release_event.set()
        time.sleep(2)
    assert (response := move_tag("old")).status == 200, response
    release_event.set()
    time.sleep(2)
    contents = []
    for session_id in ("cell1-work", "cell2-work"):
        assert (response := call_api("POST", "sessions", {"id": session_id, "template": "base"})).status == 201, (
            response
        )
        contents.append(call_api("GET", f"sessions/{session_id}/guest/disk?offset=0&length=3").body)
    check_equal(contents, [b"old", b"old"], "the builds that cells 1 and 2 start")
    return f"moves {first_status} and 200; the cells start {contents}"


run_case(check_tag)
