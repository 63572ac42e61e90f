#!/usr/bin/env python3
"""Record what E2B's SDK sees of QEMU guests while they migrate and faults occur, and check it. See README.md."""

import argparse
import itertools
import random
import shutil
import sys
import threading
import time
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from check_guests import GuestChecker
from faults import COORDINATOR_FLAGS, PROFILES, Faults, inject_faults, migrate_sessions
from record import Record, read_events
from rules import report_results

from e2b import PtySize, Sandbox
from harness import QemuCluster, capture_result, check_equal, check_that, run_case, start_task, wait_until

MAX_UNSAVED_AGE, SETTLE_SECONDS = 30, 240
PROGRAM_COMMAND = "python3 /home/user/guest_program.py"


def describe_error(result: object) -> str | None:
    return repr(result)[:300] if isinstance(result, Exception) else None


class GuestClient:
    """Reads numbered lines from a command or terminal, and meanwhile sends numbered requests, one at a time."""

    def __init__(self, record: Record, uses_terminal: bool) -> None:
        self.record, self.uses_terminal, self.numbers = record, uses_terminal, itertools.count()
        self.sandbox = sandbox = Sandbox.create(timeout=3600, request_timeout=300)
        self.is_closed, self.output_times = False, {}
        sandbox.files.write("guest_program.py", Path(__file__).with_name("guest_program.py").read_text())
        if uses_terminal:
            handle = sandbox.pty.create(PtySize(24, 80), timeout=0)
            sandbox.pty.send_stdin(handle.pid, f"exec {PROGRAM_COMMAND}\n".encode())
            start_task(self.read_streams, "terminal", handle, sandbox.pty.connect)
        else:
            handle = sandbox.commands.run(PROGRAM_COMMAND, background=True, timeout=0)
            start_task(self.read_streams, "command", handle, sandbox.commands.connect)
        self.echo_handle = sandbox.commands.run("cat", background=True, stdin=True, timeout=0)
        start_task(self.read_streams, "echo", self.echo_handle, sandbox.commands.connect)
        assert wait_until(lambda: self.output_times, 120), "the program printed nothing in 120 s"
        record.cells[0].checkpoint_session(sandbox.sandbox_id)  # No rollback may lose these processes.

    def write_event(self, kind: str, **fields: Any) -> None:
        if not self.is_closed:
            self.record.write_event(kind, session=self.sandbox.sandbox_id, **fields)

    def read_streams(self, name: str, handle: Any, connect: Callable[..., Any]) -> None:
        def read_stream() -> None:
            for stdout, stderr, terminal in handle:
                self.write_event("output", stream=name, text=stdout or stderr or terminal.decode())
                self.output_times[name] = time.time()

        pid = handle.pid
        while not self.is_closed:
            if not isinstance(handle, Exception):
                self.write_event("stream_end", stream=name, error=describe_error(capture_result(read_stream)))
            time.sleep(1)
            handle = capture_result(connect, pid, timeout=0)

    def record_request(self, kind: str, function: Callable[[], Any], **fields: Any) -> bool:
        start_time, result = time.time(), capture_result(function)
        error = describe_error(result)
        self.write_event(kind, start=start_time, result=None if error else result, error=error, **fields)
        return not error

    def append_number(self) -> bool:
        """Run a command that is not idempotent, and then read the sandbox's rollback count."""
        number, sandbox = next(self.numbers), self.sandbox
        command = f"echo {number} >> journal; cat journal"
        is_appended = self.record_request("append", lambda: sandbox.commands.run(command).stdout.split(), number=number)

        def get_rollback_count() -> int:
            state = self.record.cells[0].get_session(sandbox.sandbox_id)
            if state.get("rollback_required") and not state["resume_rolls_back"] and self.record.is_calm:
                self.record.cells[0].accept_rollback(sandbox.sandbox_id)  # No SDK can, after a recovery.
            return int(sandbox.get_info().metadata.get("sandplane.rollback_count", 0))

        wait_until(lambda: self.record_request("info", get_rollback_count), SETTLE_SECONDS, 1)
        return is_appended

    def run_step(self) -> None:
        number, sandbox, data = next(self.numbers), self.sandbox, random.randbytes(random.choice((1000, 200_000)))
        self.record_request("input", lambda: self.echo_handle.send_stdin(f"{number}\n"), number=number)
        fields = {"checksum": zlib.crc32(data), "size": len(data)}
        self.record_request("upload", lambda: sandbox.files.write("file", data).name, **fields)
        self.record_request("download", lambda: zlib.crc32(sandbox.files.read("file", format="bytes")))
        self.append_number()

    def audit_sandbox(self) -> None:
        start_time, name = time.time(), "terminal" if self.uses_terminal else "command"
        if not wait_until(lambda: self.append_number() and self.output_times[name] > start_time, SETTLE_SECONDS, 1):
            self.record.report_violation("not_settled", self.sandbox.sandbox_id, self.output_times)
        self.is_closed = True


def run_clients(record: Record, options: argparse.Namespace) -> None:
    faults, stop_event = Faults(record.cells[0], record, str(options.seed)), threading.Event()
    faults.wait_until_calm()
    clients = [GuestClient(record, index % 4 == 3) for index in range(options.clients)]

    def run_steps(client: GuestClient) -> None:
        while not stop_event.wait(random.uniform(0, options.clients / 2)):
            client.run_step()
        client.audit_sandbox()

    tasks = [start_task(run_steps, client) for client in clients]
    tasks += [start_task(migrate_sessions, record, "", stop_event) for _ in range(options.migrations)]
    inject_faults([faults], options.faults, options.seconds, options.max_gap)
    stop_event.set()
    check_equal(list(filter(None, (task.result() for task in tasks))), [], "errors of the clients")
    result = record.cells[0].verify_fleet()
    check_that(result.returncode == 0, "fleet verify", result.stdout + result.stderr)


def check_guests(options: argparse.Namespace) -> None:
    options.output_directory.mkdir()
    links = {"proxy_nodes": True, "proxy_store": True}
    cluster = QemuCluster(3, "--rollback-policy automatic", "256MiB", coordinator_flags=COORDINATOR_FLAGS, **links)
    record = Record([cluster], options.output_directory)
    record.write_event("settings", max_unsaved_age=MAX_UNSAVED_AGE)
    try:
        run_clients(record, options)
    finally:
        for path in cluster.directory.glob("*.log"):
            shutil.copy(path, options.output_directory)
        check_equal([it.name for it in cluster.directory.glob("*.log") if "panicked" in it.read_text()], [], "panics")
        with record.lock:
            events = read_events(options.output_directory)
        check_that(report_results(GuestChecker(events).check_events()), "the record breaks no promise")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seconds", type=float)
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--clients", type=int, default=20)
parser.add_argument("--faults", default="roll_fleet restart_agent", help=f"any of {list(PROFILES)}, or names of faults")
parser.add_argument("--max-gap", type=float, default=12, help="maximum seconds between two faults")
parser.add_argument("--migrations", type=int, default=1, help="number of concurrent migrations of random sandboxes")
parser.add_argument("--output-directory", type=Path, required=True)
arguments = parser.parse_args()
run_case(lambda: check_guests(arguments), arguments.seconds + 1500)
