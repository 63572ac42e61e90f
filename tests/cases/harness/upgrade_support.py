"""The steps of CHANGELOG.md, "Upgrading from e5be025f", on a cluster that runs a released binary."""

import shutil
import signal
import time

from . import cluster as cluster_module
from .operator_support import install_binary, spawn_cli
from .recovery_support import write_backup
from .runner import BINARY, check_equal, check_that


def stage_binary(cluster):
    """Perform step 1, and return the path of the backup."""
    shutil.copy(BINARY, cluster.directory / "sandplane.new")
    return write_backup(cluster, "released.bin")


def replace_nodes(cluster, nodes, downtime_seconds=0):
    """Perform steps 2 and 3 for `nodes`, in which the coordinators precede the agents and the adapters."""
    for node in reversed(nodes):
        node.stop_process(signal.SIGTERM)
    install_binary(cluster.directory / "sandplane.new")
    time.sleep(downtime_seconds)
    for node in nodes:
        node.start_process()
    for node in nodes:
        if node in cluster.nodes:
            check_that(node.wait_until_ready(60), f"step 3: {node.name} is ready with {cluster_module.BINARY.name}")


def roll_fleet(cluster, timeout=180, lost_host=None):
    """Perform step 4."""
    flags = ["--only", ",".join(name for name in cluster.hosts if name != lost_host)] if lost_host else []
    process = spawn_cli(cluster, "roll.log", "fleet", "roll", "--no-restart", *flags, command=["true"])
    exit_code = process.wait(timeout)
    return check_that(exit_code == 0, "step 4: the roll exits with 0", process.read_log()[-400:] if exit_code else "")


def check_fleet(cluster, stage):
    for name, result in (("verify", cluster.verify_fleet()), ("status", cluster.run_cli("fleet", "status"))):
        if not check_equal(result.returncode, 0, f"{stage}: exit code of fleet {name}"):
            print(result.stdout, result.stderr)


def list_vm_pids(cluster) -> set[int]:
    return {pid for host in cluster.hosts.values() for pid in host.list_vms()}
