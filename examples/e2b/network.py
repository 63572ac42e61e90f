"""Clones a project, installs its packages, runs its tests, and pushes from another host.

$SERVER_URL is the address of servers.py for a guest, and $SERVER_DIRECTORY its directory.
"""

import os
import subprocess

from e2b import Sandbox

from cluster import TIMEOUT, get_host, run_cli
from resume import check_equal, read_line

URL = os.environ["SERVER_URL"]
HOST_NAME, PORT = URL.removeprefix("http://").split(":")


def run_command(sandbox: Sandbox, command: str) -> str:
    return sandbox.commands.run(command, timeout=TIMEOUT).stdout.strip()


def fetch_status(sandbox: Sandbox) -> str:
    return run_command(sandbox, f"curl -s -o /dev/null -w '%{{http_code}}' {URL}/simple/ || true")


def main() -> None:
    sandbox = Sandbox.create(
        timeout=3600,
        network={"allow_out": [HOST_NAME], "deny_out": ["0.0.0.0/0"]},
        request_timeout=TIMEOUT,
    )
    sandbox_id, host_id = sandbox.sandbox_id, get_host(sandbox.sandbox_id)
    commit = run_command(
        sandbox,
        f"""set -e
        git clone -q {URL}/project.git && cd project
        pip install -q --disable-pip-version-check --index-url {URL}/simple \
          --trusted-host {HOST_NAME} --requirement requirements.txt
        echo 'deb [trusted=yes] {URL}/apt ./' | sudo tee /etc/apt/sources.list >&2
        sudo apt-get update -qq >&2 && sudo apt-get install -qq greeting >&2
        python3 -B -m unittest
        cp /usr/share/greeting . && git add . && git -c user.name=a -c user.email=a commit -qm b
        git rev-parse HEAD""",
    )
    print(f"cloned, installed and tested on {host_id}")
    command = f"exec 3<>/dev/tcp/{HOST_NAME}/{PORT}; echo connected; cat <&3 2>&1 || true"
    reader = sandbox.commands.run(command, background=True, timeout=0)
    read_line(reader)

    sandbox.pause(request_timeout=TIMEOUT)
    hosts = run_cli("fleet", "hosts")["hosts"]
    other_host_id = next(host["id"] for host in hosts if host["id"] != host_id)
    run_cli("session", "resume", sandbox_id, "--host", other_host_id)
    run_command(sandbox, "git -C project push -q")
    print(f"evicted; pushed from {get_host(sandbox_id)}")
    arguments = ["git", "-C", f"{os.environ['SERVER_DIRECTORY']}/project.git", "rev-parse", "main"]
    check_equal("commit", subprocess.check_output(arguments, text=True).strip(), commit)
    output = sandbox.commands.connect(reader.pid, timeout=TIMEOUT).wait().stdout
    check_equal("failure of the old connection", "connection abort" in output, True)

    sandbox.update_network({"allow_internet_access": False})
    check_equal("status without access", fetch_status(sandbox), "000")
    sandbox.update_network({})
    check_equal("status with access", fetch_status(sandbox), "200")
    sandbox.kill()


if __name__ == "__main__":
    main()
