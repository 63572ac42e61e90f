# An unrelated process kept agents from starting

Found by a model that wrote none of the code, testing the core under load.

**How it showed.** For one to two minutes no agent on a loaded machine started, and a host with live VMs
became `lost`. A FIFO in place of one process's `cmdline` reproduces it. Those occurrences were not
traced, but a probe later saw that read take 11 s and 14 s for QEMU processes of other tests.

**Cause.** The scan for VMs read the command line of every process in `/`, which includes most daemons
and every QEMU, and of each VM's parent. That read waits for the lock of the process's memory.

**Fix.** The scan first excludes, without touching their memory, all processes but this user's session
leaders whose standard error is a VM's. A VM that does not lead its session yet is found by its record.
A timeout was rejected: a VM whose read blocks would have to stay unknown, and could then be lost.

**Remains.** A blocked VM of this user, or a session leader that looks like one, still delays the scan.

**Tests.** `scan_reads_the_command_line_only_of_a_process_that_can_be_a_vm`, and the case
`core/blocked_process_blocks_agent_start`.
