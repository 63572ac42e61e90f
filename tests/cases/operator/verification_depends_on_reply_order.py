#!/usr/bin/env python3
"""A host passes its verification if and only if it accepts the token on some path (api.md, Hosts).

Steps: a proxy before the host applies one action to each of a verification's three requests, in their order of arrival.
It passes, delays or drops the request, or corrupts its token, which gives the 401 of another host. Try every
combination. Move a new node token, which the host lacks, to the first line on the leader, and then on one follower.
Expected: no problem if a request with a token of the host arrives intact, and otherwise one that names any refusal.
With --control every request passes.
"""

import itertools
import operator
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_equal, run_case, wait_until
from harness.checks_support import IS_CONTROL


class ScriptedProxy(Proxy):
    actions = iter(())

    def _filter_requests(self, chunks):
        for chunk in chunks:
            action = "pass"
            if b"verify" in chunk[:80]:
                if chunk.endswith(b"\r\n\r\n"):
                    chunk += next(chunks, b"")
                # The last byte is checks_write_access, which is false in the leader's periodic check of the URL.
                if chunk.endswith(b"\x01"):
                    action = next(self.actions, "pass")
            if action == "drop":
                return
            if action == "delay":
                time.sleep(2)
            yield chunk.replace(b"Bearer host.", b"Bearer HOST.") if action == "corrupt" else chunk


def check_verification():
    cluster = Cluster(1)
    host = cluster.hosts["host-1"]
    proxy = ScriptedProxy(host.port)
    host.stop_process()
    host.set_flag("--advertise-url", proxy.url)
    host.start_process()
    assert host.wait_until_ready(), "the host is not ready"
    leader, old_token, new_token = cluster.get_leader(), cluster.tokens["node"], os.urandom(16).hex()
    follower = next(it for it in cluster.coordinators if it is not leader)
    combinations = list(itertools.product(("pass", "drop", "corrupt"), repeat=3))
    delayed_combinations = [("drop", "delay", "pass"), ("drop", "pass", "delay"), ("drop", "corrupt", "delay")]
    wrong_answers = []
    for tokens, nodes, scripts in (
        ((old_token, new_token), cluster.coordinators, [*combinations, ("drop", "corrupt", "delay")]),
        ((new_token, old_token), [leader], combinations),
        ((new_token, old_token), [follower], delayed_combinations),
    ):
        cluster.get_token_path("node").write_text("\n".join(tokens))
        for node in nodes:
            node.process.send_signal(signal.SIGHUP)
        time.sleep(1)
        for actions in [("pass",)] if IS_CONTROL else scripts:
            proxy.actions = iter(actions)
            problem = cluster.call_api("POST", "hosts/host-1/verify", coordinator=leader, timeout=60).json["problem"]
            if tokens[0] == old_token and {"pass", "delay"} & set(actions):
                is_correct = problem is None
            else:
                is_correct = problem and ("token is not valid" in problem) == (set(actions) != {"drop"})
            if not is_correct:
                wrong_answers.append((nodes[-1].name, tokens[0] == old_token, actions, problem))
            # A relayed request that is still in flight must not take an action of the next verification.
            if actions[0] != "pass":
                wait_until(lambda: not operator.length_hint(proxy.actions), 2)
    check_equal(wrong_answers, [], "wrong answers")


run_case(check_verification, 300)
