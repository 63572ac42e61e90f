#!/usr/bin/env python3
"""If the store refuses the coordinators' deletes, an operator must be able to notice that deleted data remains.

Steps: put the replicas behind proxies that answer every delete with 403 AccessDenied. Delete a saved session, and
wait 45 s.
Expected: the session's objects are gone, or at least one of these reports the failure: the status of the delete,
`fleet verify`, `fleet status`, /readyz, or a coordinator's metric that is above 0 and whose name has `collect`, `delet`
or `store`, and also `fail`, `error`, `denied`, `pending` or `age`. A log line does not count, because no alert can read
it. With --control the proxies forward every request.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, send_request, wait_until
from harness.clients_support import S3Cluster, use_store_proxy
from harness.known_support import ACCESS_DENIED

KEYWORDS = re.compile(r"(?i)(?=.*(collect|delet|store)).*(fail|error|denied|pending|(\b|_)age)")


def check_failing_deletes():
    cluster, denied_heads = S3Cluster(1), []

    def deny_deletes(head, _body, forward):
        if not head.startswith((b"POST", b"DELETE")) or "--control" in sys.argv:
            return forward()
        denied_heads.append(head)
        return ACCESS_DENIED

    for node in cluster.coordinators:
        use_store_proxy(cluster, node, deny_deletes)
    cluster.create_idle_session("s1", b"deleted data")
    status = cluster.call_api("DELETE", "sessions/s1").status

    def list_remaining():
        return [key for key in cluster.list_keys() if "/sessions/s1/" in key]

    wait_until(lambda: not list_remaining(), 45, 0.5)

    fleet_status = cluster.run_cli("fleet", "status")
    signals = [f"delete gave {status}"] * (status != 204) + ["fleet verify"] * (cluster.verify_fleet().returncode != 0)
    signals += ["fleet status"] * bool(fleet_status.returncode or KEYWORDS.search(fleet_status.stdout))
    for node in cluster.coordinators:
        signals += [name for name, value in cluster.get_metrics(node).items() if value and KEYWORDS.search(name)]
        signals += ["/readyz"] * (send_request(node.port, "GET", "/readyz").status != 200)
    check_that(not list_remaining() or signals, "the objects are gone, or the failure is reported", signals)
    return f"{len(list_remaining())} objects remain after {len(denied_heads)} denied deletes; {len(signals)} reports"


run_case(check_failing_deletes)
