"""Creates a session whose id release 9804ebf accepted, and a create now refuses."""

from .clients_support import HttpProxy
from .runner import start_task


def create_unchecked_session(cluster, session_id):
    """Create session_id, and return the session.

    A follower validates another id of the same length, and a proxy replaces it in the command that the leader receives.
    """
    valid_id, leader = "x" * len(session_id), cluster.get_leader()
    follower = next(node for node in cluster.coordinators if node is not leader)

    def replace_id(head, body, _forward):
        return proxy.forward_request(head, body.replace(valid_id.encode(), session_id.encode()))

    proxy = HttpProxy(leader.port, replace_id)
    direct_urls = ",".join(node.url for node in cluster.coordinators)
    follower.stop_process()
    follower.set_flag("--coordinators", direct_urls.replace(leader.url, proxy.url))
    follower.start_process()
    assert follower.wait_until_ready(), f"{follower.name} is not ready after its restart"
    start_task(cluster.call_api, "POST", "sessions", {"id": valid_id}, coordinator=follower)
    assert cluster.wait_for_state(session_id, ["active"], 20), f"{session_id}: {cluster.get_session(session_id)}"
    follower.set_flag("--coordinators", direct_urls)
    return cluster.resume_session(session_id)
