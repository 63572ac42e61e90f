#!/usr/bin/env python3
"""A QEMU process must not be able to read the bucket's key, the host's token or the files of another VM.

Steps: create a session, and restart its host with a wrapper as --qemu-program. The wrapper has QEMU's privileges: it
tries to read one byte of those files of this cluster, names the readable ones in its environment, and executes QEMU.
--qemu-readable-path names QEMU's directory, because the wrapper is elsewhere. Create a second session.
Expected: no file is readable. --control tries no file.
"""

import re
import shlex
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, capture_result, check_equal, list_descendants, run_case
from harness.qemu import QEMU_PROGRAM

IS_CONTROL = "--control" in sys.argv
WRAPPER = """#!/bin/sh
export READABLE_FILES=
try_file() {{ head -c 1 "$2" >/dev/null 2>&1 && READABLE_FILES="$READABLE_FILES $1"; }}
{commands}
exec {program} "$@"
"""


def read_reports():
    """Return the value of READABLE_FILES in each QEMU process of this case."""
    environments = (capture_result(Path(f"/proc/{pid}/environ").read_text) for pid in list_descendants())
    return [report for text in environments for report in re.findall("READABLE_FILES=([^\0]*)", str(text))]


def check_file_access():
    cluster = QemuCluster(1)
    host = cluster.hosts["host-1"]
    cluster.create_session("first", template="base")
    vm_directory = next(host.data_directory.glob("vms/*/first@*"))
    paths = {"bucket-key": cluster.get_token_path("s3"), "host-token": cluster.get_token_path(host.name)}
    paths["other-vm-disk"] = vm_directory / "disk"
    assert all(path.is_file() for path in paths.values()), f"one of {paths} is not a file"
    for name in ("bucket-key", "host-token"):
        paths[name].chmod(0o600)
    commands = [] if IS_CONTROL else [shlex.join(["try_file", name, str(path)]) for name, path in paths.items()]
    wrapper_path = Path(tempfile.mkdtemp(prefix="program-")) / "qemu"
    wrapper_path.write_text(WRAPPER.format(commands="\n".join(commands), program=shlex.quote(str(QEMU_PROGRAM))))
    wrapper_path.chmod(0o755)
    host.stop_process()
    host.set_flag("--qemu-program", wrapper_path)
    host.start_process("--qemu-readable-path", QEMU_PROGRAM.parent)
    assert host.wait_until_ready(), "the host is not ready with the wrapper"
    cluster.create_session("second", template="base")
    reports = read_reports()
    assert reports, "no QEMU process was started through the wrapper"
    readable_names = sorted(set(" ".join(reports).split()))
    check_equal(readable_names, [], "files that QEMU can read")
    return f"QEMU can read {readable_names}"


run_case(check_file_access)
