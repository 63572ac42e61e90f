"""Lets a sandbox be evicted, destroys its host, and finds the same processes on another host."""

import os
import time
from pathlib import Path

import httpx
from e2b import CommandHandle, Sandbox, SandboxState

from cluster import TIMEOUT, destroy_host, get_host, wait_until

PROJECT_DIRECTORY = Path(__file__).parent / "project"


def check_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise SystemExit(f"MISMATCH {description}: {actual!r}, expected {expected!r}")
    print(f"same {description}: {actual}")


def run_command(sandbox: Sandbox, command: str) -> str:
    return sandbox.commands.run(command, cwd="project", timeout=TIMEOUT).stdout.strip()


def write_project(sandbox: Sandbox) -> None:
    for path in PROJECT_DIRECTORY.glob("*.py"):
        sandbox.files.write(f"project/{path.name}", path.read_text())


def read_line(handle: CommandHandle[str]) -> str:
    """Reads one line of stdout and disconnects, because an open stream prevents eviction."""
    line = ""
    for stdout, _, _ in handle:
        line += stdout or ""
        if line.endswith("\n"):
            handle.disconnect()
            return line.strip()
    raise SystemExit(f"the command ended early: {handle.wait()}")


def start_script(sandbox: Sandbox, name: str) -> CommandHandle[str]:
    command = f"exec python3 {name}"
    return sandbox.commands.run(command, cwd="project", background=True, stdin=True, timeout=0)


def add_number(sandbox: Sandbox, pid: int, number: int) -> str:
    handle = sandbox.commands.connect(pid, timeout=TIMEOUT)
    sandbox.commands.send_stdin(pid, f"{number}\n")
    return read_line(handle)


def fetch_page(sandbox: Sandbox) -> str:
    headers = {
        "Host": sandbox.get_host(8000),
        "E2b-Traffic-Access-Token": sandbox.traffic_access_token or "",
    }
    url = f"{os.environ['E2B_SANDBOX_URL']}/index.html"
    response = httpx.get(url, headers=headers, timeout=TIMEOUT).raise_for_status()
    return f"{response.text} from pid {response.headers['Server-Pid']}"


def describe_files(sandbox: Sandbox) -> str:
    return run_command(sandbox, "git rev-parse HEAD && git status --short && cat * | sha256sum")


def main() -> None:
    sandbox = Sandbox.create(timeout=3600, request_timeout=TIMEOUT)
    sandbox_id, host_id = sandbox.sandbox_id, get_host(sandbox.sandbox_id)
    print(f"created {sandbox_id} on {host_id}")
    write_project(sandbox)
    sandbox.files.write("project/index.html", "hello")
    run_command(
        sandbox, "git init -q && git add . && git -c user.name=a -c user.email=a commit -m a"
    )
    counter = start_script(sandbox, "counter.py")
    counter.disconnect()
    read_line(start_script(sandbox, "server.py"))
    state = add_number(sandbox, counter.pid, 40)
    files, page = describe_files(sandbox), fetch_page(sandbox)

    sandbox.set_timeout(1)
    wait_until("it is evicted", lambda: sandbox.get_info().state == SandboxState.PAUSED)
    destroy_host(host_id)
    print(f"evicted; killed {host_id} and erased its directory")

    start_time = time.monotonic()
    sandbox = Sandbox.connect(sandbox_id, timeout=3600, request_timeout=TIMEOUT)
    print(f"resumed on {get_host(sandbox_id)} after {time.monotonic() - start_time:.1f} s")
    expected_state = state.replace("total=40", "total=42")
    check_equal("process", add_number(sandbox, counter.pid, 2), expected_state)
    check_equal("files", describe_files(sandbox).split(), files.split())
    check_equal("server", fetch_page(sandbox), page)
    sandbox.kill()


if __name__ == "__main__":
    main()
