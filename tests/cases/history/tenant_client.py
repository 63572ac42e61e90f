"""Clients that use keys, quotas and priority classes."""

import os
import random
import time
from typing import Any

from check_families import QUOTA_TENANT, QUOTAS
from family_client import Caller, hash_key

from harness import MIB, map_concurrently

# A host with HOST_MEMORY has room for two sessions of LARGE_MEMORY beside those of the families.
HOST_MEMORY, LARGE_MEMORY, PRESSURE_IDLE_SECONDS = 1024 * MIB, 400 * MIB, 2


def add_key(operator: Caller, tenant: str) -> Caller:
    key = os.urandom(20).hex()
    response = operator.call_api("PUT", f"tenants/{tenant}/keys/{hash_key(key)}", {})
    assert response.status < 300, f"key of tenant={tenant}: {response}"
    return Caller(operator.record, tenant, key)


def add_tenant(operator: Caller, tenant: str, quotas: dict[str, int]) -> Caller:
    response = operator.call_api("PUT", f"tenants/{tenant}", {"quotas": quotas})
    assert response.status < 300, f"tenant={tenant}: {response}"
    return add_key(operator, tenant)


def cause_capacity_pressure(operator: Caller) -> None:
    """Fill the hosts with inactive sessions, of which the interactive ones are older, and create two more."""
    caller, host_count = add_tenant(operator, "large", {}), len(operator.record.cells[0].hosts)
    priorities = ["interactive"] * host_count + ["batch"] * host_count + ["interactive"] * 2
    for index, priority in enumerate(priorities):
        time.sleep(3 * PRESSURE_IDLE_SECONDS * (index == 2 * host_count))
        body = {"id": f"p-{index}", "priority": priority, "memory_bytes": LARGE_MEMORY, "disk_bytes": MIB}
        caller.call_api("POST", "sessions", body)
    sessions = caller.call_api("GET", "sessions").json["sessions"]
    caller.record.write_event("pressure", evicted=[it["priority"] for it in sessions if it["state"] != "active"])
    for session in sessions:
        caller.call_api("DELETE", f"sessions/{session['id']}")


class QuotaClient:
    """Sends concurrent requests that exceed QUOTAS, and replaces its key."""

    def __init__(self, operator: Caller) -> None:
        self.record, self.operator, self.name_count = operator.record, operator, 0
        self.caller = add_tenant(operator, QUOTA_TENANT, QUOTAS)
        self.revoked_callers: list[Caller] = []

    def send_change(self, session: dict[str, Any] | None) -> None:
        self.name_count += 1
        new_id = f"q-{self.name_count}"
        fields = {"memory_bytes": 65536, "disk_bytes": 65536, "metadata": {"tenant": QUOTA_TENANT}}
        requests: list[tuple[str, str, Any]] = [("POST", "sessions", {"id": new_id, **fields})]
        if session:
            path = f"sessions/{session['id']}"
            requests += [
                ("POST", f"{path}/resume", {}),
                ("GET", f"{path}/guest/status", None),
                ("POST", f"{path}/evict", {"epoch": session["epoch"]}),
                ("POST", f"{path}/fork", {"ids": [new_id, f"{new_id}-2"], "idle": random.random() < 0.5}),
                ("DELETE", path, None),
            ]
        self.caller.send_once(*random.choice(requests), 3)

    def use_revoked_keys(self) -> None:
        for caller in self.revoked_callers[-1:] + random.sample(
            self.revoked_callers, min(1, len(self.revoked_callers))
        ):
            for cell in self.record.joined_cells:
                for node in cell.coordinators:
                    caller.send_once("GET", "sessions", None, 2, node)

    def run_step(self) -> None:
        # Each cell enforces the quotas by itself.
        node = random.choice(random.choice(self.record.joined_cells).coordinators)
        listed = self.caller.send_once("GET", "sessions?limit=1000", None, 3, node).json.get("sessions", [])
        sessions = [it for it in listed if it["dead_reason"] != "deleted"]
        map_concurrently(self.send_change, [random.choice([*sessions, None]) for _ in range(4)])
        if random.random() < 0.1:
            with self.record.lock_catalog():
                former_caller, self.caller = self.caller, add_key(self.operator, QUOTA_TENANT)
                self.operator.call_api("DELETE", f"tenants/{QUOTA_TENANT}/keys/{hash_key(former_caller.key)}")
            self.revoked_callers.append(former_caller)
        self.use_revoked_keys()
