# A slow scan of /proc made a destroy retry without end

Found by a model that wrote none of the code, running `chaos` beside thousands of processes.

**How it showed.** The destroy of an exited VM timed out after 10 s, again and again.

**Cause.** Each attempt scanned all of `/proc`, and the result of one that outlasted its caller was dropped.

**Fix.** There is no scan for a process that the driver has seen, and it remembers a VM that a scan did
not find, so the retry needs none.

The scan at an agent's start was also seen to take 55 s on a loaded machine; the process on which it
waited was not identified. It had read the command line of every process in `/`, which includes each
QEMU, and of each VM's parent. It now excludes other processes by their session and standard
streams, without touching their memory.

**Tests.** `repeated_lookups_and_a_destroy_scan_the_process_table_once`,
`scan_reads_the_command_line_only_of_a_process_that_can_be_a_vm`, and the case
`core/slow_process_scan_blocks_destroy`.
