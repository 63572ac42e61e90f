#!/usr/bin/env python3
"""A template from a `docker save` archive must have its merged layers, its ENV and its running server.

Steps: build a template from the Debian archive and a compressed layer that adds one file and deletes another, with a
start command that serves HTTP. Request that file in a sandbox. Build again with a start command that fails.
Expected: the server answers with the file, the other file is gone, and the second build shows its output.
"""

import json
import sys
import tarfile
from io import BytesIO
from pathlib import Path
from subprocess import CompletedProcess

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_stdout, run_case
from harness.image_support import DEBIAN_DIRECTORY, Member, create_member, run_template_build

FETCH = "python3 -c \"import urllib.request as r; print(r.urlopen('http://localhost:8000/page').read().decode())\""


def add_members(archive: tarfile.TarFile, members: list[Member]) -> None:
    for member, contents in members:
        archive.addfile(member, BytesIO(contents))


def write_image(path: Path) -> Path:
    layer = BytesIO()
    with tarfile.open(fileobj=layer, mode="w:gz") as archive:
        add_members(archive, [create_member("srv/page", b"served"), create_member("usr/bin/.wh.git")])
    config = {"os": "linux", "architecture": "amd64", "config": {"Env": ["SITE=/srv", "MODE=image"]}}
    manifest = [{"Config": "config.json", "Layers": ["lower.tar", "upper.tar.gz"]}]
    with tarfile.open(path, "w") as archive:
        archive.add((DEBIAN_DIRECTORY / "rootfs.tar").resolve(), "lower.tar")
        documents = [("config.json", json.dumps(config).encode()), ("manifest.json", json.dumps(manifest).encode())]
        add_members(archive, [create_member(*file) for file in [("upper.tar.gz", layer.getvalue()), *documents]])
    return path


def check_image() -> str:
    cluster = QemuCluster(1)
    image = write_image(cluster.directory / "image.tar")

    def build_template(start_command: str) -> CompletedProcess[str]:
        flags = ["--env", "MODE=flag", "--start-command", start_command, "--ready-command", FETCH]
        return run_template_build(cluster, "web", image, *flags, source_flag="--image")

    result = build_template('cd "$SITE" && python3 -m http.server 8000')
    assert result.returncode == 0, result.stderr
    output = get_stdout(Sandbox.create("web"), f"{FETCH}; echo $MODE; test -e /usr/bin/git || echo deleted")
    check_equal(output, "served\nflag\ndeleted\n", "the sandbox's output")
    error = build_template("echo no such port; exit 7").stderr
    check_that("no such port" in error and "exited with 7" in error, f"the failed build printed {error!r}")
    return f"output: {output!r}"


run_case(check_image, timeout=600)
