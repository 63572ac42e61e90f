#!/usr/bin/env python3
"""Runs a workload's phases, open-loop, on the sessions of every --shard-count-th host.

A session returns, works, waits with its VM running, reaches its idle timeout, and is idle.
"""

import argparse
import asyncio
import collections
import gc
import json
import math
import pathlib
import pickle
import random
import time
from collections.abc import Coroutine
from typing import Any

from fleet_client import FleetClient, Operation, Session, create_parser, format_host_id
from fleet_http import RequestFailedError

REQUEST_TIMEOUT = 30.0
REQUEST_INTERVAL = 6.0
# A wave's idle timeouts are set, and a roll's sessions begin to work, this long before its phase.
LEAD_SECONDS = 20.0
WAVE_SECONDS = 10.0
OPTIONAL_PHASE_FIELDS = {
    "case": None,
    "first_drained_host": 0,
    "undrains_when_drained": False,
    "uses_evict_call": False,
    "store_profile": None,
}


class Load:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.client = arguments, FleetClient(arguments)
        workload = self.client.workload
        self.client.allows_rollback = arguments.allow_rollback
        defaults = OPTIONAL_PHASE_FIELDS | workload["phase_defaults"]
        self.phases = [
            defaults | phase
            for phase in workload["phase"]
            if arguments.case in (None, phase.get("case"))
        ]
        self.phase: dict[str, Any] = self.phases[0]
        self.host_count = 0
        self.working: list[Session] = []
        self.waiting: collections.deque[Session] = collections.deque()
        self.idle: list[Session] = []
        self.expiring: set[Session] = set()
        self.pending_wave_count = 0
        self.rolled_hosts: set[str] = set()
        self.tasks: set[asyncio.Task[None]] = set()
        self.request_histogram: collections.Counter[int] = collections.Counter()
        self.is_ending = False

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    async def load_sessions(self) -> None:
        arguments, counts = self.arguments, self.client.workload["host"]
        operation, host_indexes = Operation(time.time() + REQUEST_TIMEOUT), []
        for index in range(arguments.shard, arguments.host_count, arguments.shard_count):
            path = f"/v1/sessions/populated-{index}"
            if (await self.client.call_api("GET", path, None, operation)).status == 200:
                host_indexes.append(index)
        self.host_count = len(host_indexes)
        for number in reversed(range(counts["session_count"])):
            for index in host_indexes:
                session = self.client.create_session_model(index, number)
                session.model.apply_initial_writes()
                (self.waiting if number < counts["running_count"] else self.idle).append(session)
        random.shuffle(self.waiting)
        for session in self.idle:
            session.model.undo_log.clear()

    def save_state(self, path: pathlib.Path) -> None:
        state = [*self.waiting, *self.working], self.idle, list(self.expiring)
        for session in (each for sessions in state for each in sessions):
            session.period_task, session.is_working = None, False
        path.write_bytes(pickle.dumps((self.host_count, *state)))

    def load_state(self, path: pathlib.Path) -> None:
        self.host_count, running, self.idle, expiring = pickle.loads(path.read_bytes())
        self.waiting.extend(running)
        for session in expiring:
            self.start_task(self.expire_session(session))

    async def agree_on_start_time(self) -> float:
        """The first shard to create the session `start-PHASE` sets the start time of all."""
        session_id = f"start-{self.phase['name']}"
        operation = Operation(time.time() + REQUEST_TIMEOUT)
        metadata = {"time": str(time.time() + self.arguments.start_delay)}
        body = {"id": session_id, "memory_bytes": 4096, "disk_bytes": 4096, "metadata": metadata}
        await self.client.call_api("POST", "/v1/sessions", body, operation)
        response = await self.client.call_api("GET", f"/v1/sessions/{session_id}", None, operation)
        return float(response.body["metadata"]["time"])

    async def measure_return(self, session: Session, start_time: float) -> None:
        session.model.change_working_set()
        runs = [*session.model.working_set, session.model.last_write]
        await asyncio.sleep(start_time - time.time())
        operation = Operation(start_time + REQUEST_TIMEOUT)
        fields: dict[str, Any] = {"previous_host": session.host, "late": time.time() - start_time}
        fields["idle_seconds"] = session.idle_time and start_time - session.idle_time
        try:
            await self.client.resume_session(session, operation)
            fields["bind"] = time.time() - start_time
            answer_time, response = await self.client.verify_runs(session, runs, operation)
            fields["latency"] = answer_time - start_time
            fields["source"] = response.headers.get("sandplane-restore-source")
        except RequestFailedError as error:
            operation.errors.append(str(error))
        fields.update(session=session.id, host=session.host, epoch=session.epoch, start=start_time)
        fields.update(pages=sum(run.length for run in runs))
        self.client.write_record("return", errors=operation.list_distinct_errors(), **fields)

    async def reset_session(self, session: Session) -> None:
        """Removes the short idle timeout of the last eviction, before it can evict the new VM."""
        if session.has_short_timeout:
            operation = Operation(time.time() + REQUEST_TIMEOUT)
            try:
                path = f"/v1/sessions/{session.id}/idle-timeout"
                await self.client.post_request(path, {}, operation)
                session.has_short_timeout = False
            except RequestFailedError:
                self.client.counts["failed_resets"] += 1

    async def send_work_request(self, session: Session, read_mib: float, write_mib: float) -> None:
        """Records the time to the request's digest: singly after an error, else in a histogram."""
        start_time, previous_host, model = time.time(), session.host, session.model
        operation, latency, is_failed = Operation(start_time + REQUEST_TIMEOUT), None, False
        try:
            runs = [model.last_write, *model.draw_runs(read_mib)]
            latency = (await self.client.verify_runs(session, runs, operation))[0] - start_time
            self.request_histogram[math.ceil(4 * math.log2(max(latency * 1000, 1)))] += 1
            await self.client.send_writes(session, model.draw_writes(write_mib), operation)
        except RequestFailedError as error:
            operation.errors.append(str(error))
            is_failed = True
        if operation.errors:
            fields = {"session": session.id, "previous_host": previous_host, "host": session.host}
            self.client.write_record(
                "retried_request",
                start=start_time,
                latency=latency,
                is_failed=is_failed,
                errors=operation.list_distinct_errors(),
                **fields,
            )

    async def run_period(
        self, session: Session, return_time: float | None, previous: asyncio.Task[None] | None
    ) -> None:
        if previous:
            await previous
        if return_time:
            await self.measure_return(session, return_time)
            await self.reset_session(session)
        sandbox = self.client.sandbox
        write_mib = sandbox["request_write_mib"] * min(random.lognormvariate(-0.5, 1.0), 8.0)
        request_time = time.time() + (1.5 if return_time else REQUEST_INTERVAL * random.random())
        while True:
            await asyncio.sleep(request_time - time.time())
            if self.is_ending or not session.is_working:
                return
            is_first_minute = return_time is not None and time.time() - return_time < 60
            read_mib = sandbox["first_minute_read_mib"] if is_first_minute else 0
            await self.send_work_request(session, read_mib, write_mib)
            request_time = max(request_time + REQUEST_INTERVAL, time.time())

    def start_period(self, session: Session, return_time: float | None = None) -> None:
        self.working.append(session)
        session.is_working = True
        period = self.run_period(session, return_time, session.period_task)
        session.period_task = self.start_task(period)

    async def expire_session(self, session: Session, wave_time: float | None = None) -> None:
        """Sets an idle timeout that ends at `wave_time`, or else in 3 s, and waits for `idle`."""
        self.expiring.add(session)
        if session.period_task:
            await session.period_task
        timeout = max(3, round(wave_time - time.time())) if wave_time else 3
        session.binding = None
        operation, path = Operation(time.time() + 600), f"/v1/sessions/{session.id}"
        body, call_time = {"epoch": session.epoch}, time.time()
        if (
            self.phase["uses_evict_call"]
            and (await self.client.call_api("POST", f"{path}/evict", body, operation)).status < 300
        ):
            timeout, due_time = 0, call_time
        else:
            session.has_short_timeout = True
            await self.client.post_request(f"{path}/idle-timeout", {"seconds": timeout}, operation)
            due_time = time.time() + timeout
        fields = {"session": session.id, "due": due_time, "is_wave": wave_time is not None}
        self.client.write_record("idle_timeout", time=call_time, **fields)
        await asyncio.sleep(timeout - 3)
        self.pending_wave_count -= wave_time is not None
        await asyncio.sleep(min(timeout, 3))
        if await self.client.wait_until_idle(session.id, 1.0, operation):
            session.model.undo_log.clear()
        session.idle_time = time.time()
        self.expiring.remove(session)
        self.idle.append(session)

    def balance_sessions(self) -> None:
        """Ends up to two periods and two waits, toward the phase's counts."""
        running_limit = self.client.workload["host"]["running_count"] * self.host_count
        for _ in range(2):
            candidates = [each for each in self.working if each.host not in self.rolled_hosts]
            if len(candidates) > running_limit * self.phase["working_share"]:
                # The newest quarter is exempt, so that a period has some requests.
                session = random.choice(candidates[: len(candidates) * 3 // 4 + 1])
                self.working.remove(session)
                session.is_working = False
                self.waiting.append(session)
            running_count = len(self.working) + len(self.waiting) + self.pending_wave_count
            if running_count > running_limit and self.waiting:
                self.start_task(self.expire_session(self.waiting.popleft()))

    async def generate_returns(self, start_time: float, end_time: float) -> None:
        rate = self.phase["returns_per_host_second"] * self.host_count
        while (start_time := start_time + random.expovariate(rate)) < end_time:
            await asyncio.sleep(start_time - 0.02 - time.time())
            if self.idle:
                # Two thirds of the returns go to the most recently evicted 44%.
                session = self.idle.pop(-1 - int(len(self.idle) * random.random() ** 2))
                self.start_period(session, start_time)
                self.balance_sessions()
            else:
                self.client.write_record("no_idle_session")
        await asyncio.sleep(end_time - time.time())

    async def schedule_wave_member(self, start_time: float) -> None:
        await asyncio.sleep(start_time - LEAD_SECONDS * random.uniform(0.25, 1) - time.time())
        if self.waiting:
            self.pending_wave_count += 1
            wave_time = start_time + random.uniform(0.5, WAVE_SECONDS - 0.5)
            await self.expire_session(self.waiting.popleft(), wave_time)

    async def list_hosts(self) -> dict[str, Any]:
        operation = Operation(time.time() + REQUEST_TIMEOUT)
        response = await self.client.call_api("GET", "/v1/hosts", None, operation)
        return {host["id"]: host for host in response.body["hosts"]}

    async def call_hosts(self, host_ids: set[str], action: str) -> None:
        hosts, operation = await self.list_hosts(), Operation(time.time() + REQUEST_TIMEOUT)
        self.client.write_record(action, vm_counts={i: hosts[i]["vm_count"] for i in host_ids})
        requests = (
            self.client.post_request(
                f"/v1/hosts/{i}/{action}", {"generation": hosts[i]["generation"]}, operation
            )
            for i in host_ids
        )
        await asyncio.gather(*requests)

    async def roll_hosts(self, phase: dict[str, Any], start_time: float) -> None:
        """Every VM of the drained hosts is serving requests. Shard 0 calls the drains."""
        drained_count = round(self.arguments.host_count * phase["drain_share"])
        first_index = phase["first_drained_host"]
        host_ids = set(map(format_host_id, range(first_index, first_index + drained_count)))
        await asyncio.sleep(start_time - LEAD_SECONDS - time.time())
        self.rolled_hosts |= host_ids
        for session in [each for each in self.waiting if each.host in host_ids]:
            self.waiting.remove(session)
            self.start_period(session)
        await asyncio.sleep(start_time - time.time())
        if self.arguments.shard == 0:
            await self.call_hosts(host_ids, "drain")
        end_time = start_time + phase["drain_seconds"]
        while phase["undrains_when_drained"] and host_ids and time.time() < end_time - 2:
            await asyncio.sleep(2)
            # A host is undrained one poll after `drained`, so that `record_hosts` has seen it.
            hosts = await self.list_hosts()
            if finished := {i for i in host_ids if hosts[i]["state"] != "draining"}:
                await asyncio.sleep(1.2)
                await self.undrain_hosts(finished)
                host_ids -= finished
        if host_ids:
            await asyncio.sleep(end_time - time.time())
            await self.undrain_hosts(host_ids)

    async def undrain_hosts(self, host_ids: set[str]) -> None:
        self.rolled_hosts -= host_ids
        if self.arguments.shard == 0:
            await self.call_hosts(host_ids, "undrain")

    async def change_store_profile(self, url: str, phase: dict[str, Any]) -> None:
        """Overrides the fields in the phase's `store_profile` on one store, during the phase."""
        token, http = self.arguments.admin_token_file.read_text().strip(), self.client.http
        url, deadline = f"{url}/_admin/v1/profile", phase["end"] + REQUEST_TIMEOUT
        await asyncio.sleep(phase["start"] - time.time())
        original = (await http.send_request("GET", url, token, b"", deadline)).body
        for profile in original | phase["store_profile"], original:
            data = json.dumps(profile).encode()
            if (
                response := await http.send_request("PUT", url, token, data, deadline)
            ).status > 299:
                raise RequestFailedError(response.describe_error())
            await asyncio.sleep(phase["end"] - 0.5 - time.time())

    async def record_hosts(self) -> None:
        """Records each change of a host's state, health or emptiness."""
        previous: dict[str, list[object]] = {}
        while not self.is_ending:
            try:
                current = {
                    host_id: [host["state"], host["health"], host["is_safe_to_reboot"]]
                    for host_id, host in (await self.list_hosts()).items()
                }
                if changes := {i: row for i, row in current.items() if previous.get(i) != row}:
                    self.client.write_record("hosts", changes=changes)
                previous = current
            except RequestFailedError as error:
                self.client.write_record("hosts_error", cause=str(error))
            await asyncio.sleep(1)

    async def record_progress(self) -> None:
        """Records this process's scheduling delay, and work requests by 4 * log2(milliseconds)."""
        while not self.is_ending:
            delays = []
            for _ in range(100):
                start_time = time.time()
                await asyncio.sleep(0.05)
                delays.append(time.time() - start_time - 0.05)
            counts = [len(self.working), len(self.waiting), len(self.idle)]
            self.client.write_record(
                "progress", max_delay=max(delays), counts=counts, requests=self.request_histogram
            )
            self.request_histogram.clear()

    async def audit_sessions(self) -> None:
        """Compares all resident pages of a sample of the working and the idle sessions."""
        count = self.client.workload["host"]["audit_count"] * self.host_count
        candidates = self.working + self.idle
        sessions = random.sample(candidates, min(count, len(candidates)))

        async def audit_next_sessions() -> None:
            while sessions:
                session = sessions.pop()
                is_compared = True
                if session in self.idle:
                    self.idle.remove(session)
                    self.waiting.append(session)
                    await self.reset_session(session)
                try:
                    await self.client.verify_runs(session, session.model.device_runs, operation)
                except RequestFailedError:
                    is_compared = False
                self.client.write_record("audit", session=session.id, is_compared=is_compared)

        operation = Operation(time.time() + self.arguments.audit_timeout)
        await asyncio.gather(*(audit_next_sessions() for _ in range(8)))

    async def run_phases(self) -> None:
        start_time = await self.agree_on_start_time()
        state_path = self.arguments.state_file
        if state_path and state_path.exists():
            self.load_state(state_path)
        else:
            await self.load_sessions()
        gc.freeze()
        for _ in range(round(len(self.waiting) * self.phase["working_share"])):
            self.start_period(self.waiting.pop())
        self.start_task(self.record_progress())
        if self.arguments.shard == 0:
            self.start_task(self.record_hosts())
        running_count = self.client.workload["host"]["running_count"] * self.host_count
        operator_tasks = []
        for phase in self.phases:
            phase.update(start=start_time, end=start_time + phase["duration"])
            self.client.write_record("phase", host_count=self.host_count, **phase)
            for _ in range(round(running_count * phase["wave_share"])):
                self.start_task(self.schedule_wave_member(start_time))
            if phase["drain_share"]:
                operator_tasks.append(self.start_task(self.roll_hosts(phase, start_time)))
            if phase["store_profile"] and self.arguments.shard == 0:
                for url in self.arguments.stores.split(","):
                    operator_tasks.append(self.start_task(self.change_store_profile(url, phase)))
            start_time = phase["end"]
        for phase in self.phases:
            self.phase = phase
            await self.generate_returns(phase["start"], phase["end"])
        self.is_ending = True
        sessions = [*self.working, *self.waiting]
        await asyncio.gather(*(each.period_task for each in sessions if each.period_task))
        await asyncio.gather(self.audit_sessions(), *operator_tasks)
        self.client.write_record("totals", **self.client.counts)
        if state_path:
            await asyncio.gather(*(each.period_task for each in self.expiring if each.period_task))
            self.save_state(state_path)


def main() -> None:
    parser = create_parser(__doc__)
    for name in ("host-count", "shard", "shard-count"):
        parser.add_argument(f"--{name}", type=int, required=True)
    parser.add_argument("--start-delay", type=float, default=20)
    parser.add_argument("--audit-timeout", type=float, default=30)
    parser.add_argument("--case", help="run only the phases with this `case`")
    parser.add_argument("--state-file", type=pathlib.Path, help="keeps the models between cases")
    parser.add_argument("--allow-rollback", action="store_true", help="after a power loss")
    parser.add_argument("--stores", help="the URLs to which a phase's `store_profile` applies")
    parser.add_argument("--admin-token-file", type=pathlib.Path, help="of those stores")
    asyncio.run(Load(parser.parse_args()).run_phases())


if __name__ == "__main__":
    main()
