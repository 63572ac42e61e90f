"""Inspects and destroys hosts of the local cluster in $SANDPLANE_CLUSTER.

Usage: cluster.py get-host SANDBOX_ID | destroy-host HOST_ID
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

# In seconds. It only ends a run that hangs.
TIMEOUT = 900


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {TIMEOUT} s waiting until {description}")
        time.sleep(0.1)


def run_cli(*arguments: str) -> Any:
    return json.loads(subprocess.check_output(["sandplane", *arguments, "--json"]))


def get_host(sandbox_id: str) -> str:
    return str(run_cli("session", "get", sandbox_id)["host"])


def migrate_sandbox(sandbox_id: str) -> None:
    """Repeats a migration that a slow machine has made pass its deadline."""
    host_id, command = get_host(sandbox_id), ["sandplane", "session", "migrate", sandbox_id]

    def has_moved() -> bool:
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        return get_host(sandbox_id) != host_id

    wait_until(f"{sandbox_id} has left {host_id}", has_moved)


def count_vms(host_id: str) -> int:
    hosts = run_cli("fleet", "hosts")["hosts"]
    return int(next(host["vm_count"] for host in hosts if host["id"] == host_id))


def destroy_host(host_id: str) -> None:
    """Kills the host with SIGKILL once it has no VM process, and erases its directory."""
    description = json.loads(Path(os.environ["SANDPLANE_CLUSTER"], "cluster.json").read_text())
    host = next(host for host in description["hosts"] if host["id"] == host_id)
    wait_until(f"{host_id} has no VM", lambda: count_vms(host_id) == 0)
    os.kill(host["pid"], signal.SIGKILL)
    wait_until(f"{host_id} has exited", lambda: not Path(f"/proc/{host['pid']}").exists())
    shutil.rmtree(host["data_dir"])


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["get-host", sandbox_id]:
            print(get_host(sandbox_id))
        case ["destroy-host", host_id]:
            destroy_host(host_id)
        case _:
            sys.exit(__doc__)
