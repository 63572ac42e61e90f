#!/usr/bin/env python3
"""`session exec` must follow a migration whose source host has shut down since.

Steps: run a command that prints 200,000 bytes and then waits for a file. Leave its output unread, as a pager does, and
send SIGUSR1 to its host. Once that agent has exited, create the file and read the output.
Expected: all output, and exit code 0. --control drains the host instead, whose agent then keeps running.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_equal, run_case, wait_until
from harness.runner import BINARY

OUTPUT_BYTES = 200_000


def check_command():
    cluster = QemuCluster(2)
    host = cluster.hosts[cluster.create_session("s1", template="base")["host"]]
    argv = [BINARY, "session", "exec", "--coordinators", ",".join(node.url for node in cluster.coordinators)]
    argv += ["--api-token-file", cluster.get_token_path("client"), "s1"]
    script = f"head -c {OUTPUT_BYTES} /dev/zero; until [ -e continue ]; do sleep 1; done; echo end"
    process = subprocess.Popen([*argv, "sh", "-c", script], stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    assert process.stdout.read(1), "the command did not start"
    time.sleep(2)
    if "--control" in sys.argv:
        cluster.set_draining(host.name, True)
        assert wait_until(lambda: cluster.get_host(host.name)["is_safe_to_reboot"], 60), "the drain has not ended"
    else:
        host.stop_process(signal.SIGUSR1)
    session = cluster.get_session("s1")
    assert session["state"] == "active" and session["host"] != host.name, f"no migration: {session}"
    subprocess.run([*argv, "touch", "continue"], check=True)
    stdout, stderr = process.communicate(timeout=60)
    check_equal((process.returncode, 1 + len(stdout), stderr), (0, OUTPUT_BYTES + 4, b""), "exit code, length, stderr")


run_case(check_command, 300)
