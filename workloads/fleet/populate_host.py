#!/usr/bin/env python3
"""Creates one host's sessions. Run it on that host, so that their data is written over loopback."""

import asyncio
import time

from fleet_client import FleetClient, Operation, Session, create_parser


async def evict_session(
    client: FleetClient, session_id: str, epoch: int, operation: Operation
) -> None:
    await client.post_request(f"/v1/sessions/{session_id}/evict", {"epoch": epoch}, operation)
    await client.wait_until_idle(session_id, 0.4, operation)


async def populate_session(
    client: FleetClient, session: Session, is_running: bool, operation: Operation
) -> None:
    """Writes the resident data, and runs one work period, which records a working set."""
    host, model = session.host, session.model
    await client.resume_session(session, operation, host=host, skip_peers=True)
    await client.send_writes(session, model.resident_writes, operation)
    await evict_session(client, session.id, session.epoch, operation)
    await client.resume_session(session, operation, host=host)
    await client.verify_runs(session, model.working_set, operation)
    await asyncio.sleep(1.5)
    await client.send_writes(session, model.first_writes, operation)
    await client.start_background_writes(session, operation)
    if not is_running:
        await evict_session(client, session.id, session.epoch, operation)


async def populate_host(client: FleetClient, host_index: int, timeout: float) -> None:
    start_time, counts = time.time(), client.workload["host"]
    operation = Operation(start_time + timeout)
    # A create cannot name a host, and a resume can. So each session is a fork of an empty one.
    parent_id = f"empty-{host_index}"
    sizes = {f"{name}_bytes": client.sandbox[f"{name}_mib"] << 20 for name in ("memory", "disk")}
    parent = await client.post_request("/v1/sessions", {"id": parent_id, **sizes}, operation)
    await evict_session(client, parent_id, parent["epoch"], operation)
    fork_path = f"/v1/sessions/{parent_id}/fork"
    fork_count = counts["session_count"] + counts["empty_session_count"]
    ids = [f"s-{host_index}-{number}" for number in range(fork_count)]
    await client.post_request(fork_path, {"ids": ids, "idle": True}, operation)
    numbers = reversed(range(counts["session_count"]))

    async def populate_next_sessions() -> None:
        for number in numbers:
            session = client.create_session_model(host_index, number)
            await populate_session(client, session, number < counts["running_count"], operation)

    await asyncio.gather(*(populate_next_sessions() for _ in range(counts["setup_concurrency"])))
    # The load uses only hosts for which this session exists.
    body = {"ids": [f"populated-{host_index}"], "idle": True}
    await client.post_request(fork_path, body, operation)
    errors = operation.list_distinct_errors()
    client.write_record("populated", seconds=time.time() - start_time, errors=errors)
    client.write_record("totals", **client.counts)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--host-index", type=int, required=True)
    parser.add_argument("--timeout", type=float, default=500)
    arguments = parser.parse_args()
    asyncio.run(populate_host(FleetClient(arguments), arguments.host_index, arguments.timeout))


if __name__ == "__main__":
    main()
