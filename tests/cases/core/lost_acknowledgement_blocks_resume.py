#!/usr/bin/env python3
"""A client must reach a VM that serves its binding, although the host's acknowledgement of that binding is lost.

Steps: resume a session, and cut its host off from the coordinators after it has received the binding and before its
acknowledgement arrives. Clients still reach the host. Run `session read`. This is the ordering that fails seed 17103
of the scenario `heartbeat-partition`.
Expected: the read succeeds within 20 s. A resume must not confirm the binding, but the client can try the one from GET.
--control starts the partition after the acknowledgement.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, capture_result, check_equal, run_case, start_task, wait_until

IS_CONTROL = "--control" in sys.argv
SESSION_ID = "restored-session"


def set_links(links, **attributes):
    for link in links:
        vars(link).update(attributes)


def hold_node_request(chunk):
    if b" /node/" in chunk:
        hold_data(chunk)


def hold_data(_chunk):
    time.sleep(120)


def check_read_during_partition():
    cluster = Cluster(1, host_flags="--cache-size 0", proxy_nodes=True, proxy_store=True)
    host = cluster.hosts["host-1"]
    cluster.create_idle_session(SESSION_ID, b"data")
    outbound_links = [proxy for proxy in host.proxies if proxy.source is host]
    inbound_links = [proxy for proxy in host.proxies if proxy.source is None]
    if IS_CONTROL:
        cluster.resume_session(SESSION_ID)
    else:
        # The host receives nothing after it has reported the restore, so the binding waits in the proxies.
        store_requests = []
        set_links([host.store_proxy], is_reply_blocked=True, request_observer=store_requests.append)
        start_task(cluster.send_command, SESSION_ID, "resume", {"host": host.name})
        assert wait_until(lambda: any(SESSION_ID.encode() in chunk for chunk in store_requests), 10), (
            "the restore did not start"
        )
        time.sleep(1)  # Let the reports about the evicted VM pass.

        def block_replies_at_report(chunk):
            if SESSION_ID.encode() in chunk:
                set_links(outbound_links, is_reply_blocked=True)

        set_links(outbound_links, request_observer=block_replies_at_report)
        host.store_proxy.is_reply_blocked = False
        assert cluster.wait_for_state(SESSION_ID, ["active"], 10), "the session is not active"
    set_links(inbound_links, request_observer=hold_node_request)
    set_links(outbound_links, request_observer=hold_data)
    set_links(outbound_links, is_reply_blocked=False)
    session = cluster.get_session(SESSION_ID)
    is_serving = wait_until(lambda: cluster.call_guest(session, "GET", "disk?offset=0&length=4").body == b"data", 10)
    assert is_serving, "the VM does not serve the binding"
    start_time = time.monotonic()
    result = capture_result(lambda: cluster.run_cli("session", "read", SESSION_ID, "--length", 4, timeout=20).stdout)
    check_equal(result, "data", "the output of `session read`")
    outcome = "answered" if result == "data" else "had no answer"
    return f"the VM serves its binding, and `session read` {outcome} after {time.monotonic() - start_time:.1f} s"


run_case(check_read_during_partition)
