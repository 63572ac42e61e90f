"""Operations on sessions. Every digest and write sequence is compared with the session's model."""

import argparse
import asyncio
import collections
import dataclasses
import hashlib
import json
import mmap
import pathlib
import random
import time
import tomllib
from typing import Any

from fleet_http import HttpClient, NotSentError, RequestFailedError, Response, UnknownOutcomeError
from fleet_model import PAGE_BYTES, Run, SessionModel, Write


def format_host_id(host_index: int) -> str:
    return f"host-{host_index:03}"


@dataclasses.dataclass(eq=False)
class Session:
    id: str
    model: SessionModel
    host: str
    epoch: int = 0
    binding: dict[str, str] | None = None
    unknown_writes: list[Write] = dataclasses.field(default_factory=list)
    has_short_timeout: bool = False
    has_pending_rollback: bool = False
    is_working: bool = False
    period_task: asyncio.Task[None] | None = None
    idle_time: float | None = None


@dataclasses.dataclass
class Operation:
    """The deadline of several requests, and the errors after which they were retried."""

    deadline: float
    errors: list[str] = dataclasses.field(default_factory=list)

    def list_distinct_errors(self) -> list[str]:
        return list(dict.fromkeys(self.errors))[:4]


class FleetClient:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.workload = tomllib.loads(arguments.workload.read_text())
        self.sandbox: dict[str, Any] = self.workload["sandbox"]
        with arguments.pool.open("rb") as file:
            self.pool = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
        token = arguments.api_token_file.read_text().strip()
        self.http = HttpClient(arguments.coordinators.split(","), token)
        self.output = arguments.output.open("a", buffering=1)
        self.counts: collections.Counter[str] = collections.Counter()
        self.allows_rollback = False

    def write_record(self, kind: str, **fields: object) -> None:
        record = {"kind": kind, "time": time.time(), **fields}
        record = {
            name: round(value, 4) if isinstance(value, float) else value
            for name, value in record.items()
        }
        self.output.write(json.dumps(record, separators=(",", ":")) + "\n")

    def create_session_model(self, host_index: int, number: int) -> Session:
        session_id = f"s-{host_index}-{number}"
        model = SessionModel(session_id, self.sandbox, len(self.pool) // PAGE_BYTES)
        return Session(session_id, model, format_host_id(host_index))

    async def call_api(
        self, method: str, path: str, body: object, operation: Operation
    ) -> Response:
        return await self.http.call_api(method, path, body, operation.deadline, operation.errors)

    async def post_request(self, path: str, body: object, operation: Operation) -> Any:
        response = await self.call_api("POST", path, body, operation)
        if response.status >= 300:
            raise RequestFailedError(response.describe_error())
        return response.body

    async def resume_session(self, session: Session, operation: Operation, **body: object) -> None:
        while True:
            path = f"/v1/sessions/{session.id}/resume"
            response = await self.call_api("POST", path, body, operation)
            if response.status == 200 and (binding := response.body["binding"]):
                if response.body["epoch"] < session.epoch:
                    self.write_record("violation", session=session.id, cause="epoch decreased")
                session.binding, session.host = binding, binding["host"]
                session.epoch = response.body["epoch"]
                return
            if response.status not in (200, 409):
                raise RequestFailedError(response.describe_error())
            operation.errors.append(response.describe_error())
            if self.allows_rollback:
                current = await self.call_api("GET", f"/v1/sessions/{session.id}", None, operation)
                if current.body["state"] == "idle" and current.body["rollback_required"]:
                    session.has_pending_rollback = True
                    body = {"allow_rollback": True, "epoch": current.body["epoch"]}
                    continue
            await asyncio.sleep(0.5)

    async def call_guest(
        self,
        session: Session,
        request_line: str,
        body: bytes,
        operation: Operation,
        write: Write | None = None,
    ) -> Response:
        """Resumes and retries after an error, unless `write` may have been applied."""
        method, path = request_line.split()
        delay = 0.0
        while time.time() < operation.deadline:
            if session.binding is None:
                await self.resume_session(session, operation)
            if write and session.has_pending_rollback:
                await self.call_guest(session, "GET status", b"", operation)
            assert session.binding is not None
            url, token = f"{session.binding['url']}/{path}", session.binding["token"]
            try:
                response = await self.http.send_request(
                    method, url, token, body, operation.deadline
                )
                if response.status < 300:
                    if "write_sequence" in response.body:
                        self.check_sequence(session, response.body["write_sequence"] - bool(write))
                    return response
                cause = response.describe_error()
                is_unknown = response.status >= 500 and response.body["code"] != "not_forwarded"
            except (NotSentError, UnknownOutcomeError) as error:
                cause, is_unknown = str(error), isinstance(error, UnknownOutcomeError)
            session.binding = None
            operation.errors.append(f"guest {cause}")
            if write and is_unknown:
                session.unknown_writes.append(write)
                raise RequestFailedError("a write has an unknown outcome")
            await asyncio.sleep(delay)
            delay = min(delay * 2 + 0.02, 1.0)
        raise RequestFailedError("timeout of a guest request")

    def check_sequence(self, session: Session, actual: int) -> None:
        """Applies the writes of unknown outcome that the `actual` write sequence reveals."""
        while actual > session.model.write_sequence and session.unknown_writes:
            session.model.apply_write(session.unknown_writes.pop())
        if session.has_pending_rollback:
            lost_count = session.model.write_sequence - actual
            self.write_record("rollback", session=session.id, lost_count=lost_count)
            session.model.roll_back(actual)
            session.has_pending_rollback, session.unknown_writes = False, []
        if actual != (expected := session.model.write_sequence):
            fields = {"session": session.id, "actual": actual, "expected": expected}
            self.write_record("violation", cause="write_sequence", **fields)
            session.model.write_sequence = actual

    def read_pool(self, run: Run) -> memoryview:
        return self.pool[run.start * PAGE_BYTES : (run.start + run.length) * PAGE_BYTES]

    def compute_digest(self, nonce: str, pool_runs: list[Run]) -> str:
        digest = hashlib.sha256(nonce.encode())
        for run in pool_runs:
            digest.update(self.read_pool(run))
        return digest.hexdigest()

    async def verify_runs(
        self, session: Session, runs: list[Run], operation: Operation
    ) -> tuple[float, Response]:
        """Returns the time at which the guest's digest of `runs` arrived, and that response."""
        nonce = f"{random.getrandbits(64):x}"
        body = json.dumps({"nonce": nonce, "ranges": list(map(session.model.locate_run, runs))})
        response = await self.call_guest(session, "POST digest", body.encode(), operation)
        answer_time = time.time()
        pool_runs = session.model.list_pool_runs(runs)
        if sum(run.length for run in runs) > 1024:
            expected = await asyncio.to_thread(self.compute_digest, nonce, pool_runs)
        else:
            expected = self.compute_digest(nonce, pool_runs)
        if expected != response.body["sha256"]:
            fields = {"session": session.id, "epoch": session.epoch, "host": session.host}
            self.write_record("violation", cause="digest", **fields)
        self.counts["compared_digests"] += 1
        return answer_time, response

    async def send_writes(
        self, session: Session, writes: list[Write], operation: Operation
    ) -> None:
        for write in writes:
            request_line = "PUT {device}?offset={offset}".format(
                **session.model.locate_run(write.run)
            )
            body = bytes(self.read_pool(Run(write.pool_start, write.run.length)))
            await self.call_guest(session, request_line, body, operation, write)
            session.model.apply_write(write)
            self.counts["written_bytes"] += len(body)

    async def start_background_writes(self, session: Session, operation: Operation) -> None:
        """The guest's own writes go to memory above the resident pages, which is not compared."""
        area = {
            "device": "memory",
            "offset": self.sandbox["resident_memory_mib"] << 20,
            "length": self.sandbox["background_area_kib"] << 10,
        }
        rate = self.sandbox["background_kib_per_minute"] << 10
        body = json.dumps({"range": area, "bytes_per_minute": rate}).encode()
        await self.call_guest(session, "PUT background-writes", body, operation)

    async def wait_until_idle(self, session_id: str, delay: float, operation: Operation) -> bool:
        """Returns whether all of the session's writes are saved."""
        while True:
            await asyncio.sleep(delay)
            response = await self.call_api("GET", f"/v1/sessions/{session_id}", None, operation)
            if response.body["state"] == "idle":
                return not response.body["rollback_required"]
            delay = min(delay * 1.5, 4.0)


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    for name in ("workload", "pool", "api-token-file", "output"):
        parser.add_argument(f"--{name}", type=pathlib.Path, required=True)
    parser.add_argument("--coordinators", required=True)
    return parser
