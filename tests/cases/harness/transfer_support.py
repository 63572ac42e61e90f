"""Concurrent transfers in a guest that has little memory available."""

from concurrent.futures import ThreadPoolExecutor

from e2b import Sandbox

from . import MIB, QemuCluster, capture_result, check_equal, get_stdout, wait_until
from .leads_support import IS_CONTROL

TRANSFER_COUNT, FREE_MIB = 100, 100
PROGRAM = f"""
import re, time
available_kib = int(re.search(r"MemAvailable: *(\\d+)", open("/proc/meminfo").read())[1])
data = b"x" * (available_kib - {FREE_MIB} * 1024 << 10)
open("ready", "w")
time.sleep(600)
"""
PEAK_COMMAND = "grep VmHWM /proc/$PPID/status; dmesg | grep 'Killed process'; true"


def check_transfers(file_mib, is_upload):
    """Transfer a file of file_mib MiB TRANSFER_COUNT times, check that a command survives, and return the figure."""
    QemuCluster(1)
    sandbox, file_bytes = Sandbox.create(), file_mib * MIB
    sandbox.files.write("program.py", PROGRAM)
    sandbox.commands.run(f"head -c {file_mib}M /dev/zero > archive; sync")
    handle = sandbox.commands.run("exec python3 program.py", background=True, timeout=0)
    assert wait_until(lambda: sandbox.files.exists("ready"), 60, 0.5), "no allocation after 60 s"

    def transfer_file(index):
        if is_upload:
            sandbox.files.write(f"archive-{index}", bytes(file_bytes), request_timeout=170)
            return file_bytes
        return len(sandbox.files.read("archive", format="bytes", request_timeout=170))

    with ThreadPoolExecutor(4 if IS_CONTROL else TRANSFER_COUNT) as pool:
        results = list(pool.map(lambda index: capture_result(transfer_file, index), range(TRANSFER_COUNT)))
    check_equal([result for result in results if result != file_bytes], [], "failed transfers")
    check_equal([command.pid for command in sandbox.commands.list()], [handle.pid], "running commands")
    return "guest agent: " + " ".join(str(get_stdout(sandbox, PEAK_COMMAND, user="root")).split())[:200]
