"""Template builds from modified copies of the Debian root file system."""

import io
import tarfile
from collections.abc import Iterable
from pathlib import Path
from subprocess import CompletedProcess

from .qemu import QEMU_ARGUMENTS, QemuCluster
from .runner import GUEST_DIRECTORY

DEBIAN_DIRECTORY = GUEST_DIRECTORY / "debian"
Member = tuple[tarfile.TarInfo, bytes]


def create_member(name: str, contents: bytes = b"", **attributes: object) -> Member:
    """Return a TarInfo with `attributes`, and its contents."""
    member = tarfile.TarInfo(name)
    member.size, member.mtime = len(contents), 1_700_000_000
    for key, value in attributes.items():
        setattr(member, key, value)
    return member, contents


def write_rootfs(path: Path, added_members: Iterable[Member] = (), removed_names: Iterable[str] = ()) -> Path:
    """Copy the Debian archive to `path` with names as in `docker export`: no `./` prefix and no root entry."""
    added_members = list(added_members)
    skipped_names = {".", "", *removed_names, *(member.name for member, _ in added_members)}
    with tarfile.open(DEBIAN_DIRECTORY / "rootfs.tar") as source, tarfile.open(path, "w") as archive:
        for member in source:
            contents = source.extractfile(member) if member.isreg() else None
            member.name, member.pax_headers = member.name.removeprefix("./"), {}
            if member.islnk():
                member.linkname = member.linkname.removeprefix("./")
            if member.name not in skipped_names:
                archive.addfile(member, contents)
        for member, contents in added_members:
            archive.addfile(member, io.BytesIO(contents))
    return path


def run_template_build(
    cluster: QemuCluster, name: str, rootfs: Path, *flags: str, source_flag: str = "--rootfs"
) -> CompletedProcess[str]:
    """Return the CompletedProcess of `template build`."""
    inputs = [source_flag, rootfs, "--kernel", DEBIAN_DIRECTORY / "vmlinuz", *flags]
    inputs += ["--kernel-modules", DEBIAN_DIRECTORY / "modules"]
    inputs += ["--guest-programs", GUEST_DIRECTORY / "guest", "--memory", "512MiB", "--disk", "1GiB"]
    return cluster.run_cli("template", "build", name, *inputs, *QEMU_ARGUMENTS, *cluster.store_arguments, timeout=300)
