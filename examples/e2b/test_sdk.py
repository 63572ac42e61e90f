"""Tests the SDK's other calls against a real guest. `run --test` provides the cluster."""

import io
import os
import socket
import time
import unittest
from collections.abc import Iterator
from contextlib import suppress
from urllib.parse import urlsplit

import httpx
from e2b import (
    CommandExitException,
    FileNotFoundException,
    FileType,
    InvalidArgumentException,
    NotEnoughSpaceException,
    PtySize,
    Sandbox,
    SandboxException,
    SandboxNotFoundException,
    SandboxNotRunningException,
    SandboxQuery,
    SandboxState,
    TimeoutException,
)
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import ClientConnection, connect

from cluster import TIMEOUT, migrate_sandbox, wait_until
from resume import read_line, run_command, start_script, write_project

LONG_IDLE_TIMEOUT = 3600
MS_BIND = 4096


class SdkTest(unittest.TestCase):
    def setUp(self) -> None:
        self.sandbox = Sandbox.create(
            timeout=LONG_IDLE_TIMEOUT,
            request_timeout=TIMEOUT,
            envs={"GREETING": "hello"},
            metadata={"test name": self.id()},
            network={"allow_public_traffic": True},
        )
        self.addCleanup(self.sandbox.kill)
        write_project(self.sandbox)

    def open_websocket(self) -> ClientConnection:
        read_line(start_script(self.sandbox, "server.py"))
        adapter = urlsplit(os.environ["E2B_SANDBOX_URL"])
        return connect(
            f"ws://{self.sandbox.get_host(8000)}/echo",
            sock=socket.create_connection((adapter.hostname, adapter.port or 80)),
            open_timeout=TIMEOUT,
            ping_interval=None,
        )

    def assert_not_evicted(self) -> None:
        """Lets a short idle timeout pass. A slow machine can only lengthen this wait."""
        self.sandbox.set_timeout(1)
        time.sleep(3)
        self.assertTrue(self.sandbox.is_running())
        self.sandbox.set_timeout(LONG_IDLE_TIMEOUT)

    def run_as_root(self, command: str) -> str:
        result = self.sandbox.commands.run(command, user="root", cwd="/home/user", timeout=TIMEOUT)
        return result.stdout.strip()

    def call_mount(self, *arguments: bytes | int | None) -> None:
        """Calls mount(2) in the guest, whose template has no `mount` program."""
        program = f"import ctypes; exit(ctypes.CDLL(None).mount{arguments})"
        self.run_as_root(f'python3 -c "{program}"')

    def wait_until_output_changes(self, command: str, previous_output: str) -> None:
        """Ignores errors, because a restart interrupts the requests in progress."""

        def has_changed() -> bool:
            with suppress(Exception):
                return self.run_as_root(command) != previous_output
            return False

        wait_until(f"the output of {command!r} changes", has_changed)

    def test_commands(self) -> None:
        commands = self.sandbox.commands
        self.assertEqual(run_command(self.sandbox, "echo $GREETING $(id -un)"), "hello user")
        self.assertEqual(commands.run("id -u", user="root", timeout=TIMEOUT).stdout, "0\n")
        for command, expected in [
            ("echo text >/dev/stdout", "text"),
            ("ulimit -n 65536 && ulimit -n", "65536"),
        ]:
            self.assertEqual(run_command(self.sandbox, command), expected)
        self.assertEqual(commands.run("echo $PATH", envs={"PATH": "/a:/bin"}).stdout, "/a:/bin\n")
        with self.assertRaises(CommandExitException) as failure:
            run_command(self.sandbox, "echo failed >&2; exit 3")
        self.assertEqual((failure.exception.exit_code, failure.exception.stderr), (3, "failed\n"))

        handle = commands.run("cat", background=True, stdin=True, timeout=0)
        self.assert_not_evicted()
        commands.stream_input(handle.pid, ["a", "b"], timeout=TIMEOUT)
        handle.close_stdin()
        self.assertEqual(handle.wait().stdout, "ab")

        handle = commands.run("sleep 100000; true", background=True, timeout=0)
        self.assertEqual([process.pid for process in commands.list()], [handle.pid])
        self.assertTrue(handle.kill())
        self.assertRaises(CommandExitException, handle.wait)
        self.assertFalse(handle.kill())

        terminal = self.sandbox.pty.create(PtySize(rows=31, cols=97), timeout=0)
        self.sandbox.pty.send_stdin(terminal.pid, b"stty size; exit\n")
        chunks: list[bytes] = []
        terminal.wait(on_pty=chunks.append)
        self.assertIn(b"31 97", b"".join(chunks))
        self.assertRaises(TimeoutException, commands.run, "sleep 100000", timeout=1)

    def test_output_is_continued_after_a_disconnect_and_repeated_after_a_pause(self) -> None:
        commands = self.sandbox.commands
        handle = commands.run("cat", background=True, stdin=True, timeout=0)
        handle.send_stdin("one\n")
        self.assertEqual(read_line(handle), "one")
        handle = commands.connect(handle.pid, timeout=0)
        handle.send_stdin("two\n")
        events = iter(handle)
        self.assertEqual(next(events)[0], "two\n")
        self.assertTrue(self.sandbox.pause())
        commands.send_stdin(handle.pid, "three\n")
        commands.close_stdin(handle.pid)
        wait_until("the command ends", lambda: not commands.list())
        self.assertEqual(commands.connect(handle.pid).wait().stdout, "two\nthree\n")

    def test_files(self) -> None:
        files, data = self.sandbox.files, os.urandom(3 << 20)
        files.write("a/multipart", data)
        files.write("/opt/streamed", io.BytesIO(data), user="root")
        self.assertEqual(files.rename("/opt/streamed", "a/b/moved").owner, "root")
        for path in ["a/multipart", "~/a/b/moved"]:
            self.assertEqual(files.read(path, format="bytes"), data)
        self.assertEqual(
            [(entry.path, entry.type, entry.owner) for entry in files.list("a")],
            [
                ("/home/user/a/b", FileType.DIR, "user"),
                ("/home/user/a/multipart", FileType.FILE, "user"),
            ],
        )
        self.assertEqual([files.make_dir("a/c"), files.make_dir("a/c")], [True, False])
        files.remove("a")
        self.assertFalse(files.exists("a"))
        self.assertRaises(FileNotFoundException, files.read, "a")

    def test_watch_metadata_and_metrics_survive_a_pause(self) -> None:
        files = self.sandbox.files
        watch = files.watch_dir("project", recursive=True, include_entry=True)
        self.sandbox.pause(request_timeout=TIMEOUT)
        self.assertEqual(self.sandbox.get_metrics(), [])
        files.write("project/a", "text", gzip=True, metadata={"key": "value"})
        event = watch.get_new_events()[-1]
        self.assertEqual(
            (
                event.name,
                event.type.value,
                event.entry and event.entry.metadata,
                files.read("project/a"),
            ),
            ("a", "write", {"key": "value"}, "text"),
        )
        self.assertEqual(
            self.sandbox.get_metrics()[-1].cpu_count, self.sandbox.get_info().cpu_count
        )

    def test_signed_url_opens_one_operation_on_one_file_until_it_expires(self) -> None:
        upload_url, download_url = (
            self.sandbox.upload_url("a"),
            self.sandbox.download_url("a", None, 3600),
        )
        httpx.post(upload_url, files={"file": b"text"}, timeout=TIMEOUT).raise_for_status()
        self.sandbox.pause(request_timeout=TIMEOUT)
        self.assertEqual(httpx.get(download_url, timeout=TIMEOUT).text, "text")
        for url in [
            upload_url,
            download_url.replace("path=a", "path=b"),
            download_url.split("&signature_expiration")[0],
            self.sandbox.download_url("a", None, -10),
        ]:
            for headers in [{}, {"E2b-Sandbox-Id": self.sandbox.sandbox_id}]:
                self.assertEqual(httpx.get(url, headers=headers, timeout=TIMEOUT).status_code, 401)

    def test_failed_upload_raises_its_cause_and_keeps_the_previous_file(self) -> None:
        files, data = self.sandbox.files, bytes(3 << 20)
        files.make_dir("small")
        self.call_mount(b"none", b"small", b"tmpfs", 0, b"size=1m")
        self.run_as_root("cd small && printf previous | tee file linked && ln linked link")

        def generate_fragment() -> Iterator[bytes]:
            yield bytes(100_000)
            raise OSError("the source failed")

        self.assertRaisesRegex(Exception, "source", files.write, "small/file", generate_fragment())
        self.assertRaises(NotEnoughSpaceException, files.write, "small/file", data)
        # There is space for the staged file, but not for its copy in the linked one.
        self.assertRaises(NotEnoughSpaceException, files.write, "small/linked", bytes(700_000))
        self.assertRaises(InvalidArgumentException, files.write, "small", data)
        self.assertRaises(InvalidArgumentException, files.write, "small/file", data, user="absent")
        self.assertEqual(
            {entry.name: files.read(entry.path) for entry in files.list("small")},
            dict.fromkeys(["file", "link", "linked"], "previous"),
        )

    def test_overwrite_of_a_file_that_cannot_be_renamed(self) -> None:
        self.run_as_root("touch source mounted")
        self.call_mount(b"source", b"mounted", None, MS_BIND, None)
        for path in ["mounted", "/proc/sys/kernel/hostname"]:
            self.sandbox.files.write(path, "new")
        self.assertEqual(self.run_as_root("cat source; uname -n"), "newnew")

    def test_batch_upload_never_changes_a_name(self) -> None:
        files = self.sandbox.files
        names = ['a"b', "a\\b", "a\\", "a\tb", "a\nb", "a%22b", "a\x1bb"]
        for name in names:
            with self.assertRaisesRegex(InvalidArgumentException, "use_octet_stream"):
                files.write_files([{"path": f"d/{it}", "data": it} for it in ["50%25 é", name]])
        self.assertEqual([entry.name for entry in files.list("d")], ["50%25 é"])
        files.write_files(
            [{"path": f"raw/{it}", "data": it} for it in names], use_octet_stream=True
        )
        for name in names[:-1]:
            files.write(f"single/{name}", name)
        for directory, expected in [("raw", names), ("single", names[:-1])]:
            self.assertCountEqual([entry.name for entry in files.list(directory)], expected)

    def test_command_stream_continues_through_migrations(self) -> None:
        script = "n=0; until [ -e stop ]; do echo $((n += 1)); sleep 0.01; done; echo total $n"
        handle = self.sandbox.commands.run(script, background=True, timeout=TIMEOUT)
        for _ in range(2):
            migrate_sandbox(self.sandbox.sandbox_id)
            self.sandbox.files.write("after the migration", "")
        self.sandbox.files.write("stop", "")
        *lines, last_line = handle.wait().stdout.splitlines()
        self.assertEqual(lines, [str(number) for number in range(1, len(lines) + 1)])
        self.assertEqual(last_line, f"total {len(lines)}")

    def test_commands_survive_a_restart_of_the_agent(self) -> None:
        commands = self.sandbox.commands
        handle = commands.run("cat; exit 7", background=True, stdin=True, timeout=0)
        handle.disconnect()
        agent_pid = self.run_as_root("echo $PPID")
        with suppress(Exception):
            self.run_as_root("kill -KILL $PPID")
        self.wait_until_output_changes("echo $PPID", agent_pid)
        self.assertEqual(run_command(self.sandbox, "echo $GREETING $(id -un)"), "hello user")
        self.assertIn(handle.pid, [process.pid for process in commands.list()])
        handle = commands.connect(handle.pid, timeout=TIMEOUT)
        handle.send_stdin("after the restart")
        handle.close_stdin()
        with self.assertRaises(CommandExitException) as end:
            handle.wait()
        self.assertEqual((end.exception.exit_code, end.exception.stdout), (7, "after the restart"))

    def test_environment_survives_a_reboot_without_sync(self) -> None:
        read_boot_id = "cat /proc/sys/kernel/random/boot_id"
        boot_id = self.run_as_root(read_boot_id)
        with suppress(Exception):
            self.run_as_root("echo b >/proc/sysrq-trigger")
        self.wait_until_output_changes(read_boot_id, boot_id)
        result = self.sandbox.commands.run("echo $GREETING $(id -un)", timeout=TIMEOUT)
        self.assertEqual(result.stdout, "hello user\n")

    def test_lifecycle_options(self) -> None:
        with self.assertRaisesRegex(SandboxException, "retention"):
            Sandbox.create(
                lifecycle={"on_timeout": "pause", "paused_retention": 0}, request_timeout=TIMEOUT
            )
        cpu_count = int(run_command(self.sandbox, "nproc"))
        sandbox = Sandbox.create(
            cpu_count=cpu_count,
            lifecycle={"on_timeout": "pause", "auto_resume": False},
            timeout=LONG_IDLE_TIMEOUT,
            request_timeout=TIMEOUT,
        )
        self.addCleanup(sandbox.kill)
        self.assertTrue(sandbox.pause())
        self.assertRaisesRegex(SandboxNotRunningException, "paused", sandbox.commands.run, "true")
        info = sandbox.get_info()
        self.assertEqual((info.state, info.cpu_count), (SandboxState.PAUSED, cpu_count))
        self.assertEqual(info.lifecycle and info.lifecycle["auto_resume"], False)
        self.assertTrue(sandbox.connect().files.exists("/etc"))

    def test_websocket_is_activity_and_a_pause_closes_it(self) -> None:
        with self.open_websocket() as websocket:
            self.assert_not_evicted()
            websocket.send("ping")
            self.assertEqual(websocket.recv(TIMEOUT), "ping")
            self.assertTrue(self.sandbox.pause())
            self.assertRaises(ConnectionClosed, websocket.recv, TIMEOUT)
        url = f"{os.environ['E2B_SANDBOX_URL']}/counter.py"
        for port, expected_status in [(8000, 200), (8001, 502)]:
            response = httpx.get(
                url, headers={"Host": self.sandbox.get_host(port)}, timeout=TIMEOUT
            )
            self.assertEqual(response.status_code, expected_status, response.text)

    def test_sandboxes_expire_only_on_request(self) -> None:
        def is_deleted(sandbox: Sandbox) -> bool:
            with suppress(SandboxNotFoundException):
                return not sandbox.get_info()
            return True

        killed = Sandbox.create(
            timeout=1, lifecycle={"on_timeout": "kill"}, request_timeout=TIMEOUT
        )
        self.sandbox.set_paused_retention(LONG_IDLE_TIMEOUT)
        self.sandbox.set_timeout(0)
        wait_until(
            "the retention starts", lambda: self.sandbox.get_info().paused_expires_at is not None
        )
        wait_until("the timeout kills", lambda: is_deleted(killed))
        self.sandbox.set_paused_retention(1)
        wait_until("the retention ends", lambda: is_deleted(self.sandbox))

    def test_lifecycle(self) -> None:
        sandbox = self.sandbox
        sandbox.set_timeout(1)
        wait_until("it is evicted", lambda: not sandbox.is_running())
        self.assertFalse(sandbox.pause())
        query = SandboxQuery(metadata={"test name": self.id()}, state=[SandboxState.PAUSED])
        listed = Sandbox.list(query, request_timeout=TIMEOUT).next_items()
        self.assertEqual([info.sandbox_id for info in listed], [sandbox.sandbox_id])
        sandbox.set_timeout(LONG_IDLE_TIMEOUT)
        self.assertEqual(run_command(sandbox, "echo $GREETING"), "hello")
        self.assertRaisesRegex(
            SandboxException, "does not support", sandbox.create_snapshot, mode="filesystem"
        )
        self.assertEqual([sandbox.kill(), sandbox.kill()], [True, False])
        self.assertRaises(SandboxNotFoundException, sandbox.connect)
        self.assertRaisesRegex(Exception, "was not found", sandbox.files.exists, "project")


if __name__ == "__main__":
    unittest.main(verbosity=2)
