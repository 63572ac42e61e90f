#!/usr/bin/env python3
"""`cluster.json` appears once every coordinator answers (configuration.md: A local cluster), also with `--cells`.

Steps: `dev --cells 2` has a session in cell 2, and is stopped and started. As soon as `cluster.json` exists, the CLI
reads the session.
Expected: it is found. With --control the CLI runs once the file names the router.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, wait_until
from harness.region_support import IS_CONTROL, describe_result
from harness.runner import BINARY


def check_restarted_region():
    directory = Path(tempfile.mkdtemp()) / "data"
    description_path = directory / "cluster.json"

    def start_dev(waits_for_router):
        argv = [BINARY, "dev", "--cells", "2", "--hosts", "1", "--port", "0", "--data-dir", directory]
        process = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert wait_until(description_path.exists, 60, 0.01), "cluster.json has not appeared"
        assert not waits_for_router or wait_until(lambda: json.loads(description_path.read_text()).get("router"), 60)
        return process

    def run_cli(*arguments):
        return subprocess.run([BINARY, *arguments, "--cluster", directory], capture_output=True, text=True, timeout=60)

    process = start_dev(waits_for_router=True)
    assert run_cli("session", "create", "cell2-a").returncode == 0
    process.terminate()
    assert process.wait(60) == 0 and not description_path.exists()
    start_dev(waits_for_router=IS_CONTROL)
    result = run_cli("session", "get", "cell2-a")
    check_that(result.returncode == 0, "the session is found", describe_result(result))


run_case(check_restarted_region)
