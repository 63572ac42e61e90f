# On a read-only disk a delete and a drain never ended

Found by a model that wrote none of the code, testing disk faults.

**How it showed.** Every VM process was gone, but DELETE gave 503 and the host stayed `draining`.

**Cause.** A failed removal of the VM's directory failed the whole destroy, so it was never reported.

**Fix.** The verified exit is reported, and the driver retries the removal every 5 s. A later agent
finds what remains, and destroys it again. So a deleted session's files stay on such a disk after the 204.

**Tests.** `destroy_succeeds_although_the_files_are_removed_only_later`, and the cases
`core/read_only_disk_blocks_delete` and `disk/read_only_disk_blocks_drain`.
