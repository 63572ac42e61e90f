"""Clients that act as tenants, and check keys and quotas."""

import hashlib
import os
import random
from typing import Any

from family_client import FamilyClient, Record

from harness import Cluster, map_concurrently, send_request
from harness.cluster import Node
from harness.network import Response

QUOTAS = {"sessions": 5, "running_sessions": 3}


class TenantView:
    """A cluster whose API requests carry the key of one tenant."""

    def __init__(self, cluster: Cluster, key: str) -> None:
        self.cluster, self.key = cluster, key

    def __getattr__(self, name: str) -> Any:
        return getattr(self.cluster, name)

    def call_api(
        self, method: str, path: str, body: Any = None, timeout: float = 30, coordinator: Node | None = None
    ) -> Response:
        node = coordinator or random.choice(self.cluster.coordinators)
        return send_request(node.port, method, f"/v1/{path}", self.key, body, timeout)


def get_key_path(tenant: str, key: str) -> str:
    return f"tenants/{tenant}/keys/{hashlib.sha256(key.encode()).hexdigest()}"


def add_key(operator: FamilyClient, tenant: str) -> TenantView:
    key = os.urandom(20).hex()
    response = operator.call_api("PUT", get_key_path(tenant, key), {})
    assert response.status < 300, f"key of tenant={tenant}: {response}"
    return TenantView(operator.record.cluster, key)


def add_tenant(operator: FamilyClient, tenant: str, quotas: dict[str, int]) -> TenantView:
    response = operator.call_api("PUT", f"tenants/{tenant}", {"quotas": quotas})
    assert response.status < 300, f"tenant={tenant}: {response}"
    return add_key(operator, tenant)


class QuotaClient:
    """Sends concurrent requests that exceed QUOTAS, and replaces its key."""

    def __init__(self, record: Record, operator: FamilyClient) -> None:
        self.record, self.operator, self.name_count = record, operator, 0
        self.view = add_tenant(operator, "limited", QUOTAS)
        self.revoked_views: list[TenantView] = []

    def send_change(self, session: dict[str, Any] | None) -> None:
        self.name_count += 1
        new_id = f"q-{self.name_count}"
        requests: list[tuple[str, str, Any]] = [
            ("POST", "sessions", {"id": new_id, "memory_bytes": 65536, "disk_bytes": 65536})
        ]
        if session:
            path = f"sessions/{session['id']}"
            requests += [
                ("POST", f"{path}/resume", {}),
                ("GET", f"{path}/guest/status", None),
                ("POST", f"{path}/evict", {"epoch": session["epoch"]}),
                ("POST", f"{path}/fork", {"ids": [new_id, f"{new_id}-2"], "idle": random.random() < 0.5}),
                ("DELETE", path, None),
            ]
        method, path, body = random.choice(requests)
        response = self.view.call_api(method, path, body, 3)
        self.record.write_event(f"quota_{response.status}", request=f"{method} {path}", body=body)
        if response.status == 401:
            self.record.report_violation("key_lost", path, response)

    def check_revoked_key(self) -> None:
        for view in self.revoked_views[-1:] + random.sample(self.revoked_views, min(1, len(self.revoked_views))):
            for node in self.record.cluster.coordinators:
                response = view.call_api("GET", "sessions", None, 2, node)
                self.record.write_event(f"revoked_{response.status}", replica=node.name)
                if response.status == 200:
                    self.record.report_violation("revoked_key_accepted", node.name, response)

    def run_step(self) -> None:
        listed = self.view.call_api("GET", "sessions?limit=1000", None, 3).json.get("sessions", [])
        sessions = [it for it in listed if it["dead_reason"] != "deleted"]
        running_count = sum(it["state"] not in ("idle", "dead") for it in sessions)
        if len(sessions) > QUOTAS["sessions"] or running_count > QUOTAS["running_sessions"]:
            self.record.report_violation("quota_exceeded", "limited", [(it["id"], it["state"]) for it in sessions])
        if foreign_ids := [it["id"] for it in listed if not it["id"].startswith("q-")]:
            self.record.report_violation("foreign_session_listed", "limited", foreign_ids)
        map_concurrently(self.send_change, [random.choice([*sessions, None]) for _ in range(4)])
        if random.random() < 0.1:
            former_view, self.view = self.view, add_key(self.operator, "limited")
            self.operator.call_api("DELETE", get_key_path("limited", former_view.key))
            self.revoked_views.append(former_view)
        self.check_revoked_key()
