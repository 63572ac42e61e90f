#!/usr/bin/env python3
"""`files.remove` of a path that `files.list` returned must remove that entry, or fail.

Steps: create a file whose name is Latin-1 and not UTF-8, as an old archive may contain. List its directory, and remove
each entry by its path.
Expected: the listing or a removal fails, the entry is not listed, or the file is gone.

`--control` encodes the name in UTF-8.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, run_case

NAME = r"caf\303\251" if "--control" in sys.argv else r"caf\351"


def remove_listed_entries(sandbox):
    entries = sandbox.files.list("project")
    for entry in entries:
        sandbox.files.remove(entry.path)
    return len(entries)


def check_removed_entries():
    QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.commands.run(f"mkdir project; touch project/$(printf '{NAME}')")
    removed_count = capture_result(remove_listed_entries, sandbox)
    if removed_count != 1:
        return f"no removal reported success: {removed_count!r}"
    check_equal(sandbox.commands.run("ls -b project").stdout, "", "entries after the removal")


run_case(check_removed_entries)
