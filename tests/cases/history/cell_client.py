"""Routers, the addition of a second cell, and a client that asks both cells for one id."""

import random
import threading
import time

from family_client import Caller
from faults import Faults
from record import Record
from tenant_client import add_tenant

from harness import map_concurrently, start_task, wait_until
from harness.cluster import Node

SMALL_SIZES = {"memory_bytes": 65536, "disk_bytes": 65536}


def start_routers(record: Record) -> None:
    cell = record.cells[0]
    routers = [Node(cell.directory, f"router-{index}") for index in (1, 2)]
    for router in routers:
        router.arguments = ["router", "--listen", f"127.0.0.1:{router.port}"]
        router.arguments += ["--coordinators", ",".join(node.url for node in cell.coordinators)]
        router.arguments += ["--api-token-file", cell.get_token_path("client")]
        router.start_process()
        assert router.wait_until_ready(), f"{router.name} is not ready: {router.log_path.read_text()[-300:]}"
    record.routers = routers


def add_cell(cell_faults: list[Faults]) -> None:
    """Repeat `cell add` until it succeeds, while the leader of one cell is killed. Then start the routers."""
    first, second = (faults.cluster for faults in cell_faults)
    record, urls = cell_faults[0].record, ",".join(node.url for node in second.coordinators)

    def run_command() -> bool:
        result = first.run_cli("cell", "add", urls, *first.store_arguments)
        record.write_event("cell_add", error=result.stderr[-300:] * bool(result.returncode))
        return result.returncode == 0

    with record.lock_catalog():
        task = start_task(wait_until, run_command, 180, 1)
        time.sleep(random.uniform(0, 1))
        random.choice(cell_faults).inject_fault("kill_leader")
        assert task.result() is True, f"`cell add` has not succeeded after 180 s: {task.result()}"
        start_routers(record)
    record.joined_cells = record.cells


class CellClient:
    """Creates each id in all cells at once, bypassing the routers. It also repeats earlier ids, deleted or not."""

    def __init__(self, operator: Caller) -> None:
        self.record, self.caller = operator.record, add_tenant(operator, "region", {})
        self.ids: list[str] = []

    def run_step(self) -> None:
        if is_new := not self.ids or random.random() < 0.5:
            self.ids.append(f"r-{len(self.ids)}")
        body = {"id": self.ids[-1] if is_new else random.choice(self.ids), **SMALL_SIZES}

        def create_session(index: int) -> bool:
            # A cluster that is no cell yet does not know the tenant's key.
            node = random.choice(self.record.cells[index].coordinators)
            return self.caller.send_once("POST", "sessions", body, 3, node).status in (200, 201)

        results = map_concurrently(create_session, range(len(self.record.cells)))
        accepting_cells = [index for index, is_accepted in enumerate(results) if is_accepted]
        self.record.write_event("racing_create", id=body["id"], accepting_cells=accepting_cells)
        for session_id in self.ids[-4:-3]:
            self.caller.send_once("DELETE", f"sessions/{session_id}", None, 3)
        time.sleep(0.3 * (len(self.record.joined_cells) > 1))

    def probe_cell(self, index: int, stop_event: threading.Event) -> None:
        """Read one session of that cell through the routers."""
        session_id = f"cell{index + 1}-probe"
        self.caller.call_api("POST", "sessions", {"id": session_id, **SMALL_SIZES})
        while not stop_event.wait(0.5):
            start_time, response = time.time(), self.caller.send_once("GET", f"sessions/{session_id}", None, 10)
            self.record.write_event("cell_probe", cell=index, start=start_time, status=response.status)
