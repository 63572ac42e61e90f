"""Runs a release through every kind of transition, and archives its files and its answers.

Usage: generate_fixture.py PROGRAM ARCHIVE

PROGRAM is the latest release. An older archive was written by this file as of its commit.

The archive has one cluster directory for each stage, with what the release reported in
`expected.json`. Each stage continues from the previous one, and ends with a power failure.

  log        The whole state is in the Raft log.
  image      A state image and a log tail. `backup.bin` is a slightly older backup.
  recovered  The log of a recovery.
"""

import contextlib
import hashlib
import http.client
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cluster import COORDINATORS, Cluster, assert_equal, create_cluster, send_request, wait_until

SIZES = {"memory": 128 << 10, "disk": 256 << 10}
SHORT_TIMEOUTS = ["--suspect-timeout=4s", "--lease-duration=8s", "--host-lost-timeout=16s"]
LONG_TIMEOUTS = ["--suspect-timeout=1d", "--lease-duration=1d", "--host-lost-timeout=1d"]


@dataclass(frozen=True)
class Contents:
    """What a session must contain."""

    devices: dict[str, bytes] = field(
        default_factory=lambda: {device: bytes(size) for device, size in SIZES.items()}
    )
    write_sequence: int = 0


class Generator:
    """Drives the cluster, and models the contents of each session."""

    def __init__(self, cluster: Cluster, program: Path) -> None:
        self.cluster, self.program = cluster, program
        self.random = random.Random(0)
        self.backup = cluster.directory / "backup.bin"
        self.prefix = ""
        self.contents: dict[str, Contents] = {}
        self.templates: dict[str | None, Contents] = {None: Contents()}

    def restart_cluster(self, hosts: list[str], *coordinator_flags: str) -> None:
        self.cluster.stop_nodes(self.cluster.nodes)
        self.cluster.start_nodes(self.program, ["store"])
        self.cluster.spawn_nodes(self.program, COORDINATORS, *coordinator_flags)
        self.cluster.start_nodes(self.program, hosts)
        self.cluster.wait_for_nodes(COORDINATORS)

    def create_session(self, name: str, host: str = "", template: str | None = None) -> str:
        """Creates a session and writes to it. With `host`, it is saved and resumed there."""
        session = f"{self.prefix}-{name}"
        sizes = {} if template else {f"{device}_bytes": size for device, size in SIZES.items()}
        metadata = {"owner": f"owner of {session}."}
        request = {"id": session, "template": template, "metadata": metadata, **sizes}
        for _ in range(2):
            self.cluster.call_api("POST sessions", request)
        self.contents[session] = self.templates[template]
        self.write_session(session)
        if host:
            self.cluster.evict_session(session)
            self.cluster.change_session(session, "resume", host=host)
        return session

    def create_unsaved_session(self, name: str, host: str) -> str:
        other_hosts = [other for other in self.cluster.hosts if other != host]
        for other in other_hosts:
            self.cluster.change_host(other, "drain")
        session = self.create_session(name)
        for other in other_hosts:
            self.cluster.change_host(other, "undrain")
        return session

    def write_session(self, session: str, binding: Any = None, is_lost: bool = False) -> None:
        """Writes to both devices. With `is_lost`, a rollback is going to discard the writes."""
        binding = binding or self.cluster.call_api(f"POST sessions/{session}/resume", {})["binding"]
        for device, size in SIZES.items():
            data = self.random.randbytes(50) * self.random.randrange(1, 400)
            offset = self.random.randrange(size - len(data))
            url = f"{binding['url']}/{device}?offset={offset}"
            assert_equal(f"PUT {url}", send_request("PUT", url, binding["token"], data)[0], 200)
            if not is_lost:
                old = self.contents[session]
                image = old.devices[device]
                image = image[:offset] + data + image[offset + len(data) :]
                devices = old.devices | {device: image}
                self.contents[session] = Contents(devices, old.write_sequence + 1)

    def toggle_damage(self, session: str) -> None:
        """Inverts one bit of each of the session's manifests."""
        paths = list(self.cluster.get_data_directory("store").rglob(f"*%2F{session}%2F*.manifest"))
        assert paths, f"session {session} has no manifest"
        for path in paths:
            data = bytearray(path.read_bytes())
            data[len(data) // 2] ^= 1
            path.write_bytes(data)

    def erase_host(self, host: str) -> None:
        self.cluster.kill_host(host)
        shutil.rmtree(self.cluster.get_data_directory(host))

    def drain_host(self, host: str) -> None:
        """Saves and destroys the host's VMs, and returns it to service."""
        self.cluster.change_host(host, "drain")
        wait_until(f"{host} has no VM", lambda: not self.cluster.list_vm_pids(host))
        self.cluster.change_host(host, "undrain")

    def clear_cache(self, host: str) -> None:
        self.cluster.stop_nodes([host])
        shutil.rmtree(self.cluster.get_data_directory(host) / "cache")
        self.cluster.start_nodes(self.program, [host])

    @contextlib.contextmanager
    def fail_restores(self, host: str) -> Iterator[None]:
        """Replaces the host's directory of VMs with a file."""
        self.drain_host(host)
        path = self.cluster.get_data_directory(host) / "vms"
        wait_until(f"{path} has no VM", lambda: not list(path.glob("*/*")))
        shutil.rmtree(path)
        path.touch()
        yield
        path.unlink()
        path.mkdir()

    def run_placements(self) -> None:
        """Resumes sessions whose last host is loaded below, at and above the affinity limit."""
        cluster, template = self.cluster, f"{self.prefix}-base"
        images = {name: self.random.randbytes(256) * (size // 256) for name, size in SIZES.items()}
        flags = []
        for device, image in images.items():
            (path := cluster.directory / device).write_bytes(image)
            flags += [f"--{device}-image={path}", f"--{device}={len(image)}"]
        cluster.run_cli(self.program, "template", "build", template, *flags)
        self.templates[template] = Contents(images)
        sessions = [
            self.create_session(f"placed-{index}", "host-2", template if index % 2 else None)
            for index in range(10)
        ]
        self.drain_host("host-2")
        for session in sessions:
            self.write_session(session)
        for session in self.random.choices(sessions, k=20):
            self.write_session(session)
            cluster.change_session(session, self.random.choice(["evict", "checkpoint"]))
        for host in cluster.hosts:
            self.drain_host(host)

    def run_migrations(self) -> None:
        """Moves VMs with unsaved writes by a call and by a drain, and has one migration aborted."""
        cluster, session = self.cluster, self.create_session("migrated", "host-1")
        self.write_session(session)
        cluster.change_session(session, "migrate", host="host-2")
        self.write_session(session)
        cluster.stop_nodes(["host-2"])
        config_path = cluster.directory / "nodes/host-2/config.toml"
        config = config_path.read_text()
        config_path.write_text(config.replace("evict_on_drain = true", "evict_on_drain = false"))
        cluster.start_nodes(self.program, ["host-2"])
        config_path.write_text(config)
        self.write_session(session)
        self.drain_host("host-2")
        assert_equal(f"the state of {session}", cluster.get_session(session)["state"], "active")
        self.restart_cluster(cluster.hosts, *SHORT_TIMEOUTS)
        self.write_session(session)
        with cluster.pause_nodes("host-2"):
            cluster.change_session(session, "migrate", 409, host="host-2")
        cluster.wait_for_host("host-2", "ready")
        cluster.evict_session(session)

    def run_forks_and_snapshots(self) -> None:
        """Leaves forks and a named snapshot that need the objects of a deleted parent."""
        cluster, parent = (
            self.cluster,
            self.create_session("parent", template=f"{self.prefix}-base"),
        )
        children = [f"{self.prefix}-fork-{index}" for index in range(2)]
        for child, is_idle in zip(children, [False, True], strict=True):
            body = {"ids": [child], "idle": is_idle, "metadata": {"owner": f"owner of {child}."}}
            for _ in range(2):
                cluster.call_api(f"POST sessions/{parent}/fork", body)
            self.contents[child] = self.contents[parent]
        self.write_session(children[0])
        kept, deleted = (f"{self.prefix}-{name}" for name in ["kept", "deleted"])
        for name, is_replacement in [(kept, False), (deleted, False), (kept, True)]:
            self.write_session(parent)
            body = {"name": name, "replace": is_replacement}
            cluster.call_api(f"POST sessions/{parent}/snapshots", body)
        cluster.call_api(f"POST sessions/{parent}/snapshots", {"name": kept}, 409)
        cluster.call_api(f"DELETE snapshots/{deleted}")
        session = f"{self.prefix}-from-snapshot"
        cluster.call_api("POST sessions", {"id": session, "snapshot": kept})
        self.contents[session] = self.contents[parent]
        cluster.call_api(f"DELETE sessions/{parent}")
        for name in [children[0], session]:
            cluster.evict_session(name)

    def run_settings(self) -> None:
        """Changes each setting of a session, and lets two sessions expire."""
        cluster, session = self.cluster, self.create_session("settings")
        settings = {
            "POST sessions/{}/max-unsaved-age": {"seconds": 600},
            "POST sessions/{}/rollback-policy": {"policy": "automatic"},
            "PUT sessions/{}/network": {"network": {"deny_out": ["192.0.2.0/24"]}},
            "POST sessions/{}/expiry": {"expiry": {"delete_on_timeout": True}},
        }
        for request_line, body in settings.items():
            cluster.call_api(request_line.format(session), body)
        cluster.evict_session(session)
        expiries = {"timed-out": {"delete_on_timeout": True}, "retained": {"retention_seconds": 1}}
        for name, expiry in expiries.items():
            session = self.create_session(name)
            cluster.call_api(f"POST sessions/{session}/expiry", {"expiry": expiry})
            cluster.call_api(f"POST sessions/{session}/idle-timeout", {"seconds": 1})
            cluster.wait_for_session(session, "dead")

    def run_tenants_and_tags(self) -> None:
        cluster, template = self.cluster, f"{self.prefix}-base"
        for name in [f"{self.prefix}-tenant", f"{self.prefix}-deleted-tenant"]:
            cluster.call_api(f"PUT tenants/{name}", {})
            hashes = [self.random.randbytes(32).hex() for _ in range(2)]
            for key_hash in hashes:
                cluster.call_api(f"PUT tenants/{name}/keys/{key_hash}", {})
            cluster.call_api(f"DELETE tenants/{name}/keys/{hashes[0]}")
        cluster.run_cli(self.program, "tenant", "delete", name)
        templates = cluster.call_api("GET templates")
        upload_id = next(it["upload_id"] for it in templates["templates"] if it["name"] == template)
        body = {"tags": {"stable": upload_id}, "generation": templates["generation"]}
        cluster.call_api(f"POST templates/{template}/tags", body)

    def run_removal(self) -> None:
        """Replaces the record of each deleted session with a tombstone."""
        cluster, session = self.cluster, self.create_session("removed", "host-1")
        cluster.call_api(f"DELETE sessions/{session}")
        self.restart_cluster(cluster.hosts, *SHORT_TIMEOUTS, "--deleted-retention=1s")
        wait_until(
            "no record of a deleted session is left, except of those whose objects a fork needs",
            lambda: all(
                it["dead_reason"] != "deleted" or it["id"].endswith("-parent")
                for it in cluster.list_sessions()
            ),
        )
        self.restart_cluster(cluster.hosts, *SHORT_TIMEOUTS)
        cluster.call_api("POST sessions", {"id": session}, 410)

    def run_verifications(self) -> None:
        cluster, template = self.cluster, f"{self.prefix}-base"
        session = self.create_session("template-rewritten", "host-1", template)
        cluster.call_api(f"POST sessions/{session}/verify")
        cluster.call_api(f"POST templates/{template}/report-damage")
        generation = cluster.get_session(session)["idle_timeout_generation"]
        for seconds, error_status in [(5000, None), (5000, None), (6000, 409)]:
            body = {"seconds": seconds, "generation": generation}
            cluster.call_api(f"POST sessions/{session}/idle-timeout", body, error_status)
        self.write_session(session)
        cluster.evict_session(session)

    def run_refusals_and_deletes(self) -> None:
        cluster = self.cluster
        active = self.create_session("deleted-active", "host-1")
        idle = self.create_session("deleted-idle")
        cluster.evict_session(idle)
        for action in ["resume", "evict", "checkpoint"]:
            cluster.change_session(active, action, 409, epoch=1)
        cluster.call_api(f"DELETE sessions/{active}?epoch=1", error_status=409)
        cluster.call_api("POST sessions", {"id": active}, 409)
        for session in [active, idle, idle]:
            cluster.call_api(f"DELETE sessions/{session}")
        cluster.change_session(idle, "resume", 410)
        for action in ["drain", "undrain"]:
            duplicate = {"generation": cluster.get_host("host-1")["generation"]}
            cluster.change_host("host-1", action)
            cluster.call_api(f"POST hosts/host-1/{action}", duplicate)

    def race_idle_report(self, session: str) -> bool:
        """Writes while an idle report awaits its commit. Returns whether the host refused."""
        cluster = self.cluster
        binding = cluster.call_api(f"POST sessions/{session}/resume", {})["binding"]
        for seconds in [1000, None, 2]:
            cluster.call_api(f"POST sessions/{session}/idle-timeout", {"seconds": seconds})
        time.sleep(1.7)
        with cluster.pause_nodes(*COORDINATORS):
            time.sleep(0.6)
            self.write_session(session, binding)
        cluster.wait_for_session(session, "idle")
        events = cluster.call_api(f"GET sessions/{session}/history")["events"]
        states = [event["state"] for event in events if not event["rejection"]]
        return ("evicting", "active") in itertools.pairwise(states)

    def run_idle_evictions(self) -> None:
        cluster, idle = self.cluster, self.create_session("idle-timeout")
        wait_until("an idle eviction is refused", lambda: self.race_idle_report(idle))
        session = self.create_session("returned")
        with cluster.pause_nodes("store"):
            cluster.change_session(session, "evict")
            time.sleep(0.5)
            self.write_session(session)
        cluster.evict_session(session)

    def run_failed_restores(self) -> None:
        cluster, session = self.cluster, self.create_session("moved", "host-1")
        with self.fail_restores("host-1"):
            cluster.change_session(session, "resume", 503, host="host-1")
            self.write_session(session)
            with self.fail_restores("host-2"), self.fail_restores("host-3"):
                cluster.change_session(session, "resume", 503)
                cluster.call_api("POST sessions", {"id": f"{self.prefix}-never-created"}, 503)
        sessions = [self.create_session(it) for it in ["repaired", "damaged", "deleted-damaged"]]
        for session in sessions:
            cluster.evict_session(session)
            self.toggle_damage(session)
        for host in cluster.hosts:
            self.clear_cache(host)
        for session in sessions:
            cluster.change_session(session, "resume", 410, host="host-1")
        self.toggle_damage(sessions[0])
        cluster.evict_session(cluster.change_session(sessions[0], "resume")["id"])
        del self.contents[sessions[1]]
        cluster.call_api(f"DELETE sessions/{sessions[2]}")

    def run_exits_and_adoptions(self) -> None:
        cluster = self.cluster
        unsaved = self.create_unsaved_session("exited-unsaved", "host-1")
        names = ["exited", "exited-rolled-back", "exited-uploading"]
        exited, rolled_back, uploading = (self.create_session(name, "host-1") for name in names)
        self.write_session(exited, is_lost=True)
        self.write_session(rolled_back, is_lost=True)
        cluster.stop_nodes(["host-1"])
        cluster.signal_vms("host-1", signal.SIGSTOP)
        cluster.start_nodes(self.program, ["host-1"])
        time.sleep(6)
        cluster.signal_vms("host-1", signal.SIGCONT)
        cluster.call_api(f"POST sessions/{uploading}/resume", {})
        with cluster.pause_nodes("store"):
            cluster.change_session(uploading, "evict")
            time.sleep(1)
            cluster.signal_vms("host-1", signal.SIGKILL)
            cluster.wait_for_session(unsaved, "dead")
        for session in [exited, rolled_back, uploading]:
            cluster.wait_for_session(session, "idle")
        cluster.change_session(exited, "resume", 409)
        cluster.change_session(rolled_back, "resume", allow_rollback=True)
        self.write_session(rolled_back)

    def run_expiry(self) -> None:
        cluster = self.cluster
        unsaved = self.create_unsaved_session("revived", "host-3")
        names = ["expired", "expired-rolled-back", "rewritten", "deleted-unreachable"]
        kept, rolled_back, rewritten, deleted = (self.create_session(it, "host-3") for it in names)
        self.write_session(kept)
        self.write_session(rolled_back, is_lost=True)
        self.verify_session(rewritten)
        self.write_session(rewritten)
        self.clear_cache("host-1")
        with cluster.pause_nodes("host-3"):
            cluster.wait_for_host("host-3", "expired", "lost")
            cluster.change_session(kept, "resume", 409)
            epoch = cluster.get_session(rolled_back)["epoch"]
            for _ in range(2):
                cluster.change_session(rolled_back, "resume", allow_rollback=True, epoch=epoch)
            self.toggle_damage(rewritten)
            self.send_resume(rewritten, "host-1").getresponse()
            cluster.call_api(f"DELETE sessions/{deleted}")
            cluster.wait_for_session(unsaved, "dead")
        for session in [unsaved, kept, rewritten]:
            self.wait_for_return(session)
        self.drain_host("host-3")

    def wait_for_return(self, session: str) -> None:
        def has_returned() -> bool:
            reply = self.cluster.get_session(session)
            return reply["state"] not in ["dead", "unreachable"] and not reply["rollback_required"]

        wait_until(f"the VM of {session} has returned", has_returned)

    def run_host_loss(self) -> None:
        cluster = self.cluster
        self.create_unsaved_session("lost-unsaved", "host-3")
        sessions = [self.create_session(name, "host-3") for name in ["lost", "lost-rolled-back"]]
        for session in sessions:
            self.write_session(session, is_lost=True)
        request = {"incarnation": cluster.get_host("host-3")["incarnation"]}
        cluster.call_api("POST hosts/host-3/confirm-lost", request, 409)
        self.erase_host("host-3")
        cluster.wait_for_host("host-3", "suspect", "expired")
        cluster.call_api("POST hosts/host-3/confirm-lost", request)
        cluster.change_session(sessions[1], "resume", allow_rollback=True)
        cluster.start_nodes(self.program, ["host-3"])

    def open_connection(self) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(urlsplit(self.cluster.nodes["1"]["url"]).netloc)

    def send_post(self, connection: http.client.HTTPConnection, path: str, body: object) -> None:
        headers = {"authorization": f"Bearer {self.cluster.token}"}
        connection.request("POST", f"/v1/{path}", json.dumps(body).encode(), headers)

    def send_resume(self, session: str, host: str | None) -> http.client.HTTPConnection:
        """Sends a resume that allows a rollback, and does not wait for the response."""
        connection, epoch = self.open_connection(), self.cluster.get_session(session)["epoch"]
        body = {"allow_rollback": True, "epoch": epoch, "host": host}
        self.send_post(connection, f"sessions/{session}/resume", body)
        return connection

    def interrupt_operations(self) -> None:
        """Kills the hosts with a session in each state. Every write is saved before that."""
        cluster = self.cluster
        active, evicting, resuming = map(self.create_session, ["active", "evicting", "resuming"])
        for host in cluster.hosts:
            self.drain_host(host)
        unreachable = self.create_session("unreachable", "host-3")
        cluster.kill_host("host-3")
        cluster.wait_for_session(unreachable, "unreachable")
        # A recovery lasts as long as the longest lease in its backup.
        cluster.run_cli(self.program, "fleet", "backup", self.backup)
        self.restart_cluster(["host-1", "host-2"], *LONG_TIMEOUTS)
        cluster.change_session(active, "resume", host="host-1")
        self.write_session(active)
        cluster.change_session(active, "checkpoint")
        cluster.change_session(evicting, "resume", host="host-2")
        for host in cluster.hosts:
            cluster.kill_host(host)
        with contextlib.closing(self.send_resume(resuming, "host-1")):
            cluster.wait_for_session(resuming, "resuming")
        cluster.change_host("host-2", "drain")

    def run_all_transitions(self, prefix: str) -> None:
        self.prefix = prefix
        self.restart_cluster(self.cluster.hosts, *SHORT_TIMEOUTS)
        self.cluster.change_host("host-2", "undrain")
        for step in [
            self.run_placements,
            self.run_removal,
            self.run_verifications,
            self.run_migrations,
            self.run_forks_and_snapshots,
            self.run_settings,
            self.run_tenants_and_tags,
            self.run_refusals_and_deletes,
            self.run_idle_evictions,
            self.run_failed_restores,
            self.run_exits_and_adoptions,
            self.run_expiry,
            self.run_host_loss,
            self.interrupt_operations,
        ]:
            print(prefix, step.__name__, flush=True)
            step()

    def force_state_image(self) -> None:
        """Commits commands until every replica has written an image, after 100,000 entries."""
        # After a joint restart, the replicas commit nothing until the hosts have answered.
        self.restart_cluster(self.cluster.hosts, *SHORT_TIMEOUTS)
        paths = [self.cluster.get_data_directory(node) / "snapshot" for node in COORDINATORS]
        initial_size = max(path.stat().st_size for path in paths)
        connections = [self.open_connection() for _ in range(900)]
        while any(path.stat().st_size <= initial_size for path in paths):
            # Requests that arrive together share a log frame, whose checksums do not compress.
            with self.cluster.pause_nodes(*COORDINATORS):
                for connection in connections:
                    self.send_post(connection, "sessions/log-returned/idle-timeout", {})
            for connection in connections:
                connection.getresponse().read()
        for connection in connections:
            connection.close()

    def recover_from_backup(self) -> None:
        """Replays the archive, with restarted agents, after changes that the backup lacks."""
        cluster, self.prefix = self.cluster, "recovered"
        self.restart_cluster(cluster.hosts, *SHORT_TIMEOUTS)
        self.write_session("image-placed-0")
        self.write_session("image-placed-1")
        cluster.evict_session("image-placed-1")
        cluster.evict_session(self.create_session("saved", template="log-base"))
        unsaved = self.create_session("unsaved")
        cluster.stop_nodes(cluster.nodes)
        for node in COORDINATORS:
            shutil.rmtree(cluster.get_data_directory(node))
        self.restart_cluster(cluster.hosts, *SHORT_TIMEOUTS, f"--restore={self.backup}")
        wait_until(f"{unsaved} can be resumed", lambda: self.try_rollback(unsaved))
        self.verify_session(unsaved)
        self.verify_session("image-placed-0")
        cluster.evict_session("image-placed-0")
        cluster.evict_session(unsaved)
        self.restart_cluster(cluster.hosts, *LONG_TIMEOUTS)
        for host in cluster.hosts:
            cluster.kill_host(host)

    def try_rollback(self, session: str) -> bool:
        with contextlib.closing(self.send_resume(session, None)) as connection:
            return connection.getresponse().status == 200

    def verify_session(self, session: str) -> None:
        binding = self.cluster.change_session(session, "resume", allow_rollback=True)["binding"]
        for device, image in self.contents[session].devices.items():
            url = f"{binding['url']}/{device}?offset=0&length={len(image)}"
            assert_equal(f"GET {url}", send_request("GET", url, binding["token"]), (200, image))

    def read_tables(self) -> dict[str, Any]:
        sessions = self.cluster.list_sessions()
        for session in sessions:
            if session["binding"]:
                del session["binding"]["token"]  # It depends on a secret, which is not archived.
        names = ["hosts", "templates", "snapshots", "tenants"]
        return {"sessions": sessions} | {it: self.cluster.call_api(f"GET {it}")[it] for it in names}

    def save_stage(self, output_directory: Path) -> None:
        """Copies the nodes' files and what the coordinators report. The hosts must be stopped."""
        cluster, tables = self.cluster, self.read_tables()
        # After a restart, the histories have exactly the events of the log tail.
        self.restart_cluster([], *LONG_TIMEOUTS)
        assert_equal("the replayed state", self.read_tables(), tables)
        histories, contents = {}, {}
        for session in tables["sessions"]:
            name = session["id"]
            histories[name] = cluster.call_api(f"GET sessions/{name}/history")["events"]
            for event in histories[name]:
                del event["time"]
            if session["saved_snapshot"] and (model := self.contents.get(name)):
                digest = hashlib.sha256(b"".join(model.devices.values())).hexdigest()
                contents[name] = {"sha256": digest, "write_sequence": model.write_sequence}
        cluster.stop_nodes(cluster.nodes)
        for source in map(cluster.get_data_directory, cluster.nodes):
            shutil.copytree(source, output_directory / source.relative_to(cluster.directory))
        expected = {"tables": tables, "histories": histories, "contents": contents}
        (output_directory / "expected.json").write_text(json.dumps(expected, indent=1))
        self.restart_cluster([], *LONG_TIMEOUTS)


def generate_fixture(program: Path, archive: Path) -> None:
    flags = ["--max-vms=16", "--idle-timeout=1d", "--store-latency=0s", "--evict-on-drain"]
    with create_cluster(program, *flags) as cluster:
        generator, stages = Generator(cluster, program), cluster.directory / "stages"
        generator.run_all_transitions("log")
        generator.save_stage(stages / "log")
        generator.force_state_image()
        generator.run_all_transitions("image")
        generator.save_stage(stages / "image")
        shutil.copy(generator.backup, stages / "image")
        generator.recover_from_backup()
        generator.save_stage(stages / "recovered")
        options = ["--sort=name", "--owner=0", "--group=0", "--use-compress-program=xz -9e"]
        command = ["tar", "--create", f"--file={archive}", *options, "log", "image", "recovered"]
        subprocess.run(command, cwd=stages, check=True)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    generate_fixture(*(Path(argument).resolve() for argument in sys.argv[1:]))
