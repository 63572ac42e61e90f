#!/usr/bin/env python3
"""`template build --image` must read the layers that release 0cb8704b reads (sandboxes.md, Templates).

Steps: build a template from Debian and one further layer, for each of these: its root directory's entry has an empty
name; it has a sparse file with 10,100 extents; zeros follow its gzip stream. Needs root.
Expected: each build succeeds. With --control the name is `.`, the file has 100 extents, and nothing follows the stream.
"""

import gzip
import json
import subprocess
import sys
import tarfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_that, run_case
from harness.guest_network_support import IS_CONTROL
from harness.image_support import DEBIAN_DIRECTORY, run_template_build


def create_root_layer(name: bytes) -> bytes:
    member = tarfile.TarInfo(".")
    member.type, member.mode = tarfile.DIRTYPE, 0o755
    header = bytearray(member.tobuf(tarfile.USTAR_FORMAT))
    header[:100], header[148:156] = name.ljust(100, b"\0"), b" " * 8
    header[148:156] = b"%06o\0 " % sum(header)
    return bytes(header) + bytes(1024)


def create_sparse_layer(directory: Path, extent_count: int) -> bytes:
    with open(directory / "sparse", "wb") as file:
        for index in range(extent_count):
            file.seek(index * 8192)
            file.write(b"x")
    return subprocess.check_output(["tar", "--create", "--sparse", "--directory", directory, "sparse"])


def check_layers() -> None:
    cluster = QemuCluster(1)
    layers = {
        "empty-name": create_root_layer(b"." if IS_CONTROL else b""),
        "many-extents": create_sparse_layer(cluster.directory, 100 if IS_CONTROL else 10_100),
        "padded-gzip": gzip.compress(create_root_layer(b".")) + bytes(0 if IS_CONTROL else 512),
    }
    image = cluster.directory / "image"
    image.mkdir()
    (image / "lower.tar").write_bytes((DEBIAN_DIRECTORY / "rootfs.tar").read_bytes())
    (image / "config.json").write_text(json.dumps({"os": "linux", "architecture": "amd64"}))
    (image / "manifest.json").write_text(json.dumps([{"Config": "config.json", "Layers": ["lower.tar", "upper.tar"]}]))
    for name, layer in layers.items():
        (image / "upper.tar").write_bytes(layer)
        result = run_template_build(cluster, name, image, source_flag="--image")
        check_that(result.returncode == 0, f"the build with the layer {name} succeeds", result.stderr.strip()[-120:])


run_case(check_layers, 400)
