# A slow scan of /proc made a destroy retry without end

Found by a model that wrote none of the code, running `chaos` beside thousands of processes.

**How it showed.** The destroy of an exited VM timed out after 10 s, again and again.

**Cause.** Each attempt scanned all of `/proc`, and the result of one that outlasted its caller was dropped.

**Fix.** There is no scan for a process that the driver has seen, and it remembers a VM that a scan did
not find, so the retry needs none.

**Tests.** `repeated_lookups_and_a_destroy_scan_the_process_table_once`, and the case
`core/slow_process_scan_blocks_destroy`.
