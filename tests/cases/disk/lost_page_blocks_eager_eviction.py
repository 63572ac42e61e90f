#!/usr/bin/env python3
"""An eager guest's eviction must end although the supervisor's copy loses a page during the upload.

Steps: on an eager QEMU host with its own ext4 file system, write 120 MiB in the guest. Block the store and evict.
The device fails its writes for 1 s while the kernel writes back the pages that the final capture put into the
supervisor's files, and the kernel drops them from its cache. Unblock the store. Needs root.
Expected: the session is idle within 20 s without a rollback, and has the file on another host.
Options: --control lets the device work. --drain drains the host instead of evicting. --long waits for 120 s.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, check_that, get_eager_flags, get_stdout, run_case
from harness.guests_support import describe_session
from harness.power_support import IS_CONTROL, move_to_faulty_disk
from harness.qemu_support import NO_CHECKPOINT_FLAGS

READ_COMMAND = "md5sum data"
EVICTION_TIMEOUT = 120 if "--long" in sys.argv else 20


def check_eviction():
    cluster = QemuCluster(2, host_flags=f"{NO_CHECKPOINT_FLAGS} {get_eager_flags()}", proxy_store=True, memory="256MiB")
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host, size_bytes=2048 * MIB, mount_options="commit=300,nodioread_nolock")
    with cluster.exclude_host("host-2"):
        sandbox = Sandbox.create("base", timeout=600)
    session_id = sandbox.sandbox_id
    expected_output = sandbox.commands.run(f"head -c 120M /dev/urandom > data; sync; {READ_COMMAND}").stdout
    time.sleep(3)
    disk.sync_file_system()
    host.store_proxy.is_blocked = True
    cluster.set_draining(host.name, True) if "--drain" in sys.argv else cluster.send_command(session_id, "evict")
    time.sleep(3)
    with contextlib.nullcontext() if IS_CONTROL else disk.fail_writes():
        disk.reclaim_page_cache(host.list_vms())
    disk.reclaim_page_cache(host.list_vms())
    (host.data_directory / "probe").write_text("the file system is still writable")
    host.store_proxy.is_blocked = False

    is_idle = cluster.wait_for_state(session_id, ["idle"], EVICTION_TIMEOUT)
    description = describe_session(cluster, session_id)
    warnings = [line.partition("cause=")[2] for line in host.log_path.read_text().splitlines() if "cause=" in line]
    if check_that(is_idle, f"the session is idle after {EVICTION_TIMEOUT} s", warnings[-1:]) and check_that(
        not cluster.get_session(session_id)["rollback_required"], "the VM is saved", description
    ):
        cluster.resume_session(session_id, host="host-2")
        check_equal(get_stdout(sandbox, READ_COMMAND), expected_output, "the file after the resume")
    return description


run_case(check_eviction, 240, host_options=["no_peer_reads"])
