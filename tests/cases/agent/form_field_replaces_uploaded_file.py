#!/usr/bin/env python3
"""A multipart upload with a form field must store the file, or fail and leave the previous contents.

Steps: write a file. POST a form with a text field and a new version to its `upload_url`, as an HTML form or
`curl -F note=draft -F file=@report.txt` does. Repeat that with the field after the file.
Expected: 200 and the new contents, or an error and the previous contents. --control omits the field.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import httpx

from e2b import Sandbox
from harness import QemuCluster, check_that, run_case

FILE_PART, FIELD_PART = ("file", ("report.txt", b"new contents")), ("note", (None, b"draft"))
FORMS = [[FILE_PART]] if "--control" in sys.argv else [[FIELD_PART, FILE_PART], [FILE_PART, FIELD_PART]]


def check_uploads():
    _cluster, sandbox = QemuCluster(1), Sandbox.create()
    for parts in FORMS:
        sandbox.files.write("report.txt", "previous contents")
        status = httpx.post(sandbox.upload_url("report.txt"), files=parts, timeout=60).status_code
        contents = sandbox.files.read("report.txt")
        expected = "new contents" if status == 200 else "previous contents"
        check_that(contents == expected, f"parts={[name for name, _ in parts]}", f"{status}, contents={contents!r}")


run_case(check_uploads)
