#!/usr/bin/env python3
"""`write_files` must not store a file under another name than the requested one.

Steps: for each of five names with a special character, write it and a plain name in one call, and list the directory.
Expected: the directory has exactly those names, or the call raises an exception and creates no other name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case

NAMES = ['double"quote', "back\\slash", "tab\there", "line\nbreak", "50%25"]


def check_batch_names():
    QemuCluster(1)
    sandbox, changed_names = Sandbox.create(), []
    for index, name in enumerate(NAMES):
        directory, expected_names = f"batch-{index}", {name, "plain"}
        sandbox.files.make_dir(directory)
        entries = [{"path": f"{directory}/{file_name}", "data": "content"} for file_name in sorted(expected_names)]
        is_refused = isinstance(capture_result(sandbox.files.write_files, entries), Exception)
        actual_names = {entry.name for entry in sandbox.files.list(directory)}
        is_correct = actual_names <= expected_names if is_refused else actual_names == expected_names
        check_that(is_correct, f"names after writing {name!r}", actual_names)
        changed_names += actual_names - expected_names
    return f"{len(changed_names)} of {len(NAMES)} names changed"


run_case(check_batch_names)
