#!/usr/bin/env python3
"""Commands must work again after the guest agent was restarted while the guest was at its limit on threads.

Steps: start a background command. As root, create threads until the kernel refuses one, and kill the agent. Keep the
guest one thread below its limit for 3 s, and exit, which frees all threads. Run a command, also after a pause and a
resume on another host, and list the commands.
Expected: both commands succeed, and the background command is still listed (docs/e2b.md, "Restarts").
Options: --control kills the agent without creating threads.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, get_stdout, run_case
from harness.guests_support import describe_session

GUEST_PROGRAM = """
import os, sys, threading, time
agent_pid, max_count, events = int(sys.argv[1]), int(sys.argv[2]), []
threading.stack_size(65536)
def create_threads():
    while len(events) < max_count:
        event = threading.Event()
        try:
            threading.Thread(target=event.wait).start()
        except RuntimeError:
            return
        events.append(event)
create_threads()
os.kill(agent_pid, 9)
for _ in range(20):
    create_threads()
    time.sleep(0.005)
if events:
    events.pop().set()
time.sleep(3)
os._exit(0)
"""


def check_commands():
    cluster = QemuCluster()
    sandbox = Sandbox.create(timeout=600)
    handle = sandbox.commands.run("sleep 1000", background=True, timeout=0)
    handle.disconnect()
    sandbox.files.write("/tmp/threads.py", GUEST_PROGRAM)
    max_count = 0 if "--control" in sys.argv else 100_000
    result = get_stdout(sandbox, f"python3 /tmp/threads.py $PPID {max_count}", user="root", timeout=100)
    assert isinstance(result, Exception), "the agent was not killed"
    time.sleep(15)
    check_equal(get_stdout(sandbox, "echo ok", timeout=20), "ok\n", "a command after the threads have ended")
    cluster.migrate_sandbox(sandbox)
    check_equal(get_stdout(sandbox, "echo ok", timeout=20), "ok\n", "a command after a pause and a resume")
    check_equal(capture_result(lambda: [it.pid for it in sandbox.commands.list()]), [handle.pid], "the listed commands")
    return describe_session(cluster, sandbox.sandbox_id)


run_case(check_commands, timeout=300)
