"""Runs one case: its checks, its timeout, its cleanup and its exit code."""

import os
import resource
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import Future, wait
from pathlib import Path

from .processes import become_subreaper, kill_descendants

BINARY = Path(os.environ.get("SANDPLANE_BIN", "target/release/sandplane")).resolve()
GUEST_DIRECTORY = Path(os.environ.get("SANDPLANE_GUEST", "target/guest-cache")).resolve()
PASS, FAULT, ERROR = 0, 1, 2

_check_results = []
host_variable_names = []


def check_that(condition, description, actual=""):
    """Record one check and continue. A failed check makes the case exit with 1."""
    print(f"{'ok  ' if condition else 'FAIL'} {description}: {str(actual)[:400]}".removesuffix(": "))
    _check_results.append(bool(condition))
    return bool(condition)


def check_equal(actual, expected, description):
    detail = "" if actual == expected else f"expected {repr(expected)[:120]}, got {repr(actual)[:260]}"
    return check_that(actual == expected, description, detail)


def capture_result(function, *arguments, **options):
    """Return the result of function, or the exception that it raised."""
    try:
        return function(*arguments, **options)
    except Exception as error:
        return error


def start_task(function, *arguments, **options):
    """Run function in a daemon thread. The result of the returned future is that of capture_result."""
    future = Future()
    threading.Thread(
        target=lambda: future.set_result(capture_result(function, *arguments, **options)), daemon=True
    ).start()
    return future


def map_concurrently(function, items):
    return [task.result() for task in [start_task(function, item) for item in items]]


def wait_until(predicate, timeout, interval=0.1):
    """Return the first truthy result of predicate, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval)
    return None


def exit_with_figure(exit_code, figure):
    print(f"{('PASS', 'FAULT', 'ERROR')[exit_code]}: {figure}", flush=True)
    os._exit(exit_code)


def report_uncaught_exception(_type, error, _traceback):
    """Python's own exit code for an uncaught exception, such as a missing SDK, would be FAULT."""
    traceback.print_exception(error)
    exit_with_figure(ERROR, repr(error)[:200])


def print_log_tails(directory):
    for path in sorted(directory.glob("*/*.log")):
        for line in path.read_text(errors="replace").splitlines()[-3:]:
            print(f"{path.name}: {line[:300]}")


def run_case(case_function, timeout=180, host_options=()):
    """Run case_function, kill its processes, remove its files, print the figure that it returns, and exit.

    The exit code is 1 if a check failed, otherwise 2 after an exception or timeout seconds, otherwise 0.
    Use `assert` for a precondition, and check_that or check_equal for the behavior under test.
    host_options names the switches of every host, such as "evict_on_drain" for a case about a drain's evictions, or
    "no_peer_reads" for one whose resume must read the store. An earlier release ignores them.
    """
    host_variable_names.extend(f"SANDPLANE_{option.upper()}" for option in host_options)
    become_subreaper()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal.signal(signal.SIGHUP, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    directory = os.environ["TMPDIR"] = tempfile.tempdir = tempfile.mkdtemp(prefix="case-")
    try:
        task = start_task(case_function)
        if not wait([task], timeout).done:
            raise TimeoutError(f"the case exceeded timeout={timeout} s")
        if isinstance(task.result(), Exception):
            raise task.result()
        exit_code, figure = PASS, task.result() or f"{sum(_check_results)} of {len(_check_results)} checks passed"
    except BaseException as error:
        traceback.print_exc()
        print_log_tails(Path(directory))
        exit_code, figure = ERROR, repr(error)[:200]
    finally:
        has_failed_check = not all(_check_results)  # The cleanup can make later checks fail.
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(signal_number, signal.SIG_IGN)
        kill_descendants()
        shutil.rmtree(directory, ignore_errors=True)
        kill_descendants()  # After a timeout or a signal, case_function can still start processes.
    exit_with_figure(FAULT if has_failed_check else exit_code, figure)


sys.excepthook = report_uncaught_exception
sys.stdout.reconfigure(line_buffering=True)
# The caller's settings must not redirect the product or the SDK to another cluster or to an HTTP proxy.
for variable in os.environ.keys() - {"SANDPLANE_NO_PEER_READS", "SANDPLANE_READ_BACK", "SANDPLANE_EVICT_ON_DRAIN"}:
    if variable.startswith(("SANDPLANE_", "E2B_")) or variable.lower().endswith("_proxy"):
        del os.environ[variable]
