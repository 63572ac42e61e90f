"""Tests `sandplane session exec`, `shell` and `cp` against a real guest."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from cluster import TIMEOUT, migrate_sandbox, run_cli


def run_session(*arguments: str | Path, stdin: bytes = b"") -> tuple[int, bytes, bytes]:
    command = ["sandplane", "session", *map(str, arguments)]
    result = subprocess.run(command, input=stdin, capture_output=True, timeout=TIMEOUT, check=False)
    return result.returncode, result.stdout, result.stderr


class CliTest(unittest.TestCase):
    def setUp(self) -> None:
        self.session_id = run_cli("session", "create", "--template", "base")["id"]
        self.addCleanup(run_cli, "session", "delete", self.session_id)

    def test_exec_and_shell_pass_input_output_and_exit_codes(self) -> None:
        run_cli("session", "evict", self.session_id, "--wait")
        options = ["-i", "--user", "root", "--workdir", "/tmp", "--env", "A=b"]
        script, data = 'cat; echo "$(id -un) $PWD $A $0" >&2; exit 7', os.urandom(200_000)
        self.assertEqual(
            run_session("exec", *options, self.session_id, "sh", "-c", script, "$A *", stdin=data),
            (7, data, b"root /tmp b $A *\n"),
        )
        result = run_session("shell", self.session_id, stdin=b"tty; exit 3")
        self.assertEqual(result, (3, b"not a tty\n", b""))
        controller, terminal = os.openpty()
        self.addCleanup(os.close, controller)
        self.addCleanup(os.close, terminal)
        os.write(controller, b"tty; exit 3\n")
        command = ["sandplane", "session", "shell", self.session_id]
        shell = subprocess.run(
            command, stdin=terminal, capture_output=True, timeout=TIMEOUT, check=False
        )
        self.assertEqual((shell.returncode, b"/dev/pts/" in shell.stdout), (3, True))

    def test_exec_continues_through_a_migration(self) -> None:
        command = ["sandplane", "session", "exec", "-i", self.session_id, "sh", "-c", "echo 1; cat"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout
            self.assertEqual(os.read(process.stdout.fileno(), 2), b"1\n")
            migrate_sandbox(self.session_id)
            output, _ = process.communicate(b"2\n", timeout=TIMEOUT)
        self.assertEqual((process.returncode, output), (0, b"2\n"))

    def test_exec_fails_after_a_closed_output_has_killed_its_command(self) -> None:
        command = ["sandplane", "session", "exec", self.session_id, "yes"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            assert process.stdout
            process.stdout.close()
            self.assertEqual(process.wait(TIMEOUT), 255)

    def test_cp_copies_a_file_and_a_failure_keeps_the_target(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        path, data = directory / "a b&c", os.urandom(300_000)
        path.write_bytes(data)
        self.assertEqual(run_session("cp", path, f"{self.session_id}:new/"), (0, b"", b""))
        path.unlink()
        self.assertEqual(run_session("cp", f"{self.session_id}:new/a b&c", directory)[0], 0)
        exit_code, _, error = run_session("cp", f"{self.session_id}:missing", path)
        self.assertEqual((exit_code, b"No such file" in error), (1, True))
        self.assertEqual((list(directory.iterdir()), path.read_bytes()), ([path], data))


if __name__ == "__main__":
    unittest.main()
