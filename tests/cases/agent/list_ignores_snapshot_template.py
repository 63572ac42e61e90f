#!/usr/bin/env python3
"""`list` must filter by the template that a sandbox reports (e2b.md#supported-calls).

Steps: create a sandbox from `base`, and a second from a snapshot of the first. List by each one's `template_id`, and
by the text that its create was given.
Expected: each listing has exactly that sandbox.
With --control the second sandbox has a second template, and no name has a tag.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox, SandboxQuery
from harness import capture_result, check_equal, run_case
from harness.agent_support import IS_CONTROL, start_cluster
from harness.image_support import DEBIAN_DIRECTORY, run_template_build


def list_ids(template: str) -> list[str]:
    return [info.sandbox_id for info in Sandbox.list(SandboxQuery(template=template)).next_items()]


def check_listings() -> None:
    cluster = start_cluster()
    sandboxes = {"base": Sandbox.create("base")}
    if IS_CONTROL:
        assert run_template_build(cluster, "prepared", DEBIAN_DIRECTORY / "rootfs.tar").returncode == 0
    source = "prepared" if IS_CONTROL else sandboxes["base"].create_snapshot(name="prepared").snapshot_id
    sandboxes[source] = Sandbox.create(source)
    for name, sandbox in sandboxes.items():
        for template in sorted({name, sandbox.get_info().template_id}):
            check_equal(capture_result(list_ids, template), [sandbox.sandbox_id], f"list(template={template!r})")


run_case(check_listings)
