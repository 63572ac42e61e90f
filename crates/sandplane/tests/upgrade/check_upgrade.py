"""Upgrades live clusters, by the documented procedure and in other orders.

Usage: check_upgrade.py OLD NEW [FILTER]

OLD and NEW are directories with a build's `sandplane` and its `guest` programs. NEW also has the
`qemu` and `debian` directories of `templates/debian/prepare`. FILTER selects checks by name.
"""

import base64
import contextlib
import json
import random
import re
import signal
import struct
import sys
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path

from cluster import COORDINATORS, Cluster, assert_equal, create_cluster, send_request, wait_until

if len(sys.argv) not in [3, 4]:
    sys.exit(__doc__)
OLD, NEW = (Path(argument).resolve() / "sandplane" for argument in sys.argv[1:3])
INPUTS = NEW.parent
QEMU_FLAG = f"--qemu-program={INPUTS}/qemu/qemu-system-x86_64"
SESSION_NAMES = ["unsaved", "changed", "idle"]
# How long nodes of both releases run together after each step of a rolling upgrade.
MIXED_SECONDS = 10
# Answers with its pid, its number of requests, and the hash of 16 MiB that are only in its memory.
GUEST_SERVER = """
import hashlib, itertools, os, socket
data, listener = os.urandom(16 << 20), socket.create_server(("127.0.0.1", 9000))
if os.fork() == 0:
    os.setsid()
    for count in itertools.count():
        with listener.accept()[0] as client:
            client.sendall(f"{count} {os.getpid()} {hashlib.sha256(data).hexdigest()}".encode())
"""


def call_guest(cluster: Cluster, session: str, request_line: str, body: bytes = b"") -> bytes:
    """Resumes `session` without a rollback, and sends one request to its guest."""
    method, path = request_line.split()
    binding = cluster.call_api(f"POST sessions/{session}/resume", {})["binding"]
    status, response = send_request(method, f"{binding['url']}/{path}", binding["token"], body)
    assert_equal(f"the status of {request_line} ({response[:200]!r})", status, 200)
    return response


class StandInGuest:
    """A stand-in session and a copy of its contents."""

    def __init__(self, cluster: Cluster, session: str) -> None:
        self.cluster, self.session = cluster, session
        request = {"id": session, "memory_bytes": 1 << 20, "disk_bytes": 1 << 20}
        cluster.call_api("POST sessions", request)
        self.write_contents()

    def write_contents(self) -> None:
        self.contents = {device: random.randbytes(1 << 20) for device in ["memory", "disk"]}
        for device, data in self.contents.items():
            call_guest(self.cluster, self.session, f"PUT {device}?offset=0", data)

    def verify_contents(self) -> None:
        for device, data in self.contents.items():
            request_line = f"GET {device}?offset=0&length={len(data)}"
            actual = call_guest(self.cluster, self.session, request_line)
            assert_equal(f"the {device} of {self.session}", actual, data)


class LinuxGuest:
    """A Linux session with a running server and files of random bytes."""

    def __init__(self, cluster: Cluster, session: str, template: str) -> None:
        self.cluster, self.session = cluster, session
        cluster.call_api("POST sessions", {"id": session, "template": template})
        self.run_command(f"python3 -c '{GUEST_SERVER}' </dev/null &>/dev/null")
        self.request_count, self.server_state = 0, self.query_server().removeprefix("0 ")
        self.write_contents()

    def run_command(self, command: str) -> str:
        """Returns the standard output of `command`, which must succeed."""
        process = {"cmd": "/bin/bash", "args": ["-c", f"{command} && echo -n '[ok]'"]}
        message = json.dumps({"process": process}).encode()
        body = struct.pack(">BI", 0, len(message)) + message
        events = call_guest(self.cluster, self.session, "POST process.Process/Start", body)
        output = b"".join(map(base64.b64decode, re.findall(rb'"stdout":"([^"]*)"', events)))
        assert output.endswith(b"[ok]"), f"{command} failed in {self.session}: {events!r}"
        return output.decode().removesuffix("[ok]")

    def query_server(self) -> str:
        return self.run_command("cat </dev/tcp/127.0.0.1/9000")

    def write_contents(self) -> None:
        """Writes one file to the disk, and one to the page cache."""
        write_file = "head -c 4M /dev/urandom >$(mktemp file.XXXXXX)"
        self.hashes = self.run_command(
            f"{write_file} && sync && {write_file} && cat file.* | cksum"
        )

    def verify_contents(self) -> None:
        self.request_count += 1
        expected = f"{self.request_count} {self.server_state}"
        assert_equal(f"the server's answer in {self.session}", self.query_server(), expected)
        read_files = "for path in file.*; do dd if=$path bs=1M iflag=direct; done | cksum"
        assert_equal(
            f"the files' hash in {self.session}", self.run_command(read_files), self.hashes
        )


Guests = Sequence[StandInGuest | LinuxGuest]


def remove_obsolete_settings(cluster: Cluster, program: Path) -> None:
    """Removes the key that CHANGELOG.md names, if `program` is the new build."""
    for node in COORDINATORS if program == NEW else []:
        path = cluster.directory / f"nodes/coordinator-{node}/config.toml"
        path.write_text(re.sub(r"(?m)^accept_empty_store = .*\n", "", path.read_text()))


def restart_cluster(cluster: Cluster, program: Path) -> None:
    """Replaces every node. The VMs and the old release's configuration files are kept."""
    for nodes in [cluster.hosts, COORDINATORS, ["store"]]:
        cluster.stop_nodes(nodes, signal.SIGTERM)
    remove_obsolete_settings(cluster, program)
    cluster.start_nodes(program, list(cluster.nodes))
    request_line = "GET sessions?state=unreachable"
    wait_until("every VM is adopted", lambda: not cluster.call_api(request_line)["sessions"])


def upgrade_cluster(cluster: Cluster, guests: Guests) -> None:
    """Follows the procedure of CHANGELOG.md, and uses the guests after each step."""

    def list_vm_pids() -> set[int]:
        return {pid for host in cluster.hosts for pid in cluster.list_vm_pids(host)}

    old_pids = list_vm_pids()
    assert_equal("the number of running VMs", len(old_pids), 2)
    restart_cluster(cluster, NEW)
    for guest in guests:
        guest.verify_contents()
        cluster.change_session(guest.session, "checkpoint")
        guest.write_contents()
    assert_equal("the set of VMs that have exited", old_pids - list_vm_pids(), set())
    state_flag = f"--state-file={cluster.directory}/roll.json"
    cluster.run_cli(NEW, "fleet", "roll", state_flag, "--no-restart", "--", "true")
    assert_equal("the set of VMs that the roll left", old_pids & list_vm_pids(), set())
    verify_guests(cluster, guests)


def prepare_guests(cluster: Cluster, guests: Guests) -> None:
    """Leaves the sessions of SESSION_NAMES in the states that their names describe."""
    cluster.evict_session("changed")
    guests[1].write_contents()
    cluster.evict_session("idle")
    wait_until(
        "two VMs are left", lambda: sum(map(len, map(cluster.list_vm_pids, cluster.hosts))) == 2
    )


def verify_guests(cluster: Cluster, guests: Guests) -> None:
    """Verifies, changes and saves each guest on each host."""
    for guest in guests:
        guest.verify_contents()
    for host in cluster.hosts:
        for guest in guests:
            guest.write_contents()
            cluster.evict_session(guest.session)
            cluster.change_session(guest.session, "resume", host=host)
            guest.verify_contents()
    cluster.run_cli(NEW, "fleet", "verify")


def build_template(cluster: Cluster, program: Path, name: str) -> None:
    flags = [
        *["--memory=512MiB", "--disk=2GiB", QEMU_FLAG, f"--guest-programs={program.parent}/guest"],
        *[f"--rootfs={INPUTS}/debian/rootfs.tar", f"--kernel={INPUTS}/debian/vmlinuz"],
        f"--kernel-modules={INPUTS}/debian/modules",
    ]
    cluster.run_cli(program, "template", "build", name, *flags)


def check_qemu_upgrade(restore_mode: str) -> None:
    flags = ["--hosts=2", "--driver=qemu", f"--qemu-restore={restore_mode}", QEMU_FLAG]
    with create_cluster(OLD, *flags) as cluster:
        restart_cluster(cluster, OLD)
        build_template(cluster, OLD, "old")
        guests = [LinuxGuest(cluster, name, "old") for name in SESSION_NAMES]
        prepare_guests(cluster, guests)
        upgrade_cluster(cluster, guests)
        build_template(cluster, NEW, "new")
        # Each host runs the sessions of both templates at the same time.
        verify_guests(cluster, [LinuxGuest(cluster, f"from-{it}", it) for it in ["old", "new"]])


@contextlib.contextmanager
def start_old_cluster() -> Iterator[tuple[Cluster, Guests]]:
    """Yields a cluster of stand-in guests whose leases end after two steps of a rolling upgrade."""
    with create_cluster(OLD, f"--lease-duration={MIXED_SECONDS + 5}s") as cluster:
        restart_cluster(cluster, OLD)
        guests = [StandInGuest(cluster, name) for name in SESSION_NAMES]
        prepare_guests(cluster, guests)
        yield cluster, guests


def replace_nodes(cluster: Cluster, program: Path, nodes: list[str]) -> str:
    """Runs `program` on `nodes` for MIXED_SECONDS, and returns the logs of all nodes."""
    cluster.stop_nodes(nodes, signal.SIGTERM)
    remove_obsolete_settings(cluster, program)
    cluster.spawn_nodes(program, nodes)
    time.sleep(MIXED_SECONDS)
    return "".join(map(cluster.read_log, cluster.nodes))


def assert_logged(log: str, pattern: str) -> None:
    match = re.search(f".*({pattern}).*", log)
    assert match, f"no line matches {pattern!r} in:\n{log[-3000:]}"
    print(f"  {match[0]}")


def check_stand_in_upgrade() -> None:
    with start_old_cluster() as (cluster, guests):
        upgrade_cluster(cluster, guests)


def check_rolling_upgrade(*steps: list[str]) -> None:
    """Nodes of both releases lose nothing while they run together, and a log names the cause."""
    with start_old_cluster() as (cluster, guests):
        log = "".join(replace_nodes(cluster, NEW, nodes) for nodes in steps)
        upgrade_cluster(cluster, guests)
    assert_logged(log, "another release")


def check_downgrade(nodes: list[str], pattern: str) -> None:
    """Old nodes in an upgraded cluster lose nothing, and a log names the cause."""
    with start_old_cluster() as (cluster, guests):
        upgrade_cluster(cluster, guests)
        for guest in guests:
            guest.write_contents()
        log = replace_nodes(cluster, OLD, nodes)
        restart_cluster(cluster, NEW)
        verify_guests(cluster, guests)
    assert_logged(log, pattern)


HOSTS = ["host-1", "host-2", "host-3"]
CHECKS: dict[str, Callable[[], None]] = {
    "stand-in/procedure": check_stand_in_upgrade,
    "stand-in/agents-first": partial(check_rolling_upgrade, HOSTS[:1], HOSTS[1:], ["1"], ["2"]),
    "stand-in/replicas-first": partial(check_rolling_upgrade, ["1"], ["2"], ["3"], HOSTS[:1]),
    "stand-in/agent-downgrade": partial(check_downgrade, HOSTS, "another release"),
    "stand-in/full-downgrade": partial(
        check_downgrade,
        [*COORDINATORS, *HOSTS, "store"],
        "format version|cannot decode the command",
    ),
    "qemu/lazy": partial(check_qemu_upgrade, "lazy"),
    "qemu/eager": partial(check_qemu_upgrade, "eager"),
}


def run_checks(name_filter: str = "") -> None:
    names, failed_names = [name for name in CHECKS if name_filter in name], []
    if not names:
        sys.exit(f"error: FILTER {name_filter!r} matches none of {list(CHECKS)}")
    for name in names:
        print(name, flush=True)
        try:
            CHECKS[name]()
        except Exception:
            traceback.print_exc()
            failed_names.append(name)
    if failed_names:
        sys.exit(f"error: {len(failed_names)} of {len(names)} checks failed: {failed_names}")
    print(f"{len(names)} checks passed")


run_checks(*sys.argv[3:])
