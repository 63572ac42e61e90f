# A snapshot that an emptied store lacked was recorded as saved

Found by a model that read the code. Another model showed it on real processes.

**How it showed.** A host stored an eviction's snapshot while it was cut off from the replicas. The store lost its volume, and an
operator passed `--accept-empty-store`. The snapshot was then recorded and the VM destroyed, although it had all the data. The resume
gave 410 with `snapshot_corrupt`.

**Cause.** A report counted once its host had found the marker of the current store id. That proves where the host's next upload goes,
and nothing about an earlier one.

**Fix.** A new id withdraws the host's queued reports. Each snapshot whose upload had begun then waits for a lookup of its manifest, like
that of an earlier agent, and the VM is rewritten if it is missing. That includes a snapshot that is saved but not yet final. The
host reads the id before it selects a batch of reports, and repeats a lookup during which the id has changed.

**Cost.** Three or four requests for each unreported snapshot, once for each change of the id.

**Limit.** A report that precedes the acceptance is still recorded: no node then knows that the store has lost what it acknowledged.

**Tests.** `snapshot_that_an_accepted_empty_store_lacks_is_uploaded_again`,
`snapshot_is_looked_up_before_its_report_if_the_store_was_replaced`, and the case `operator/accepted_empty_store_records_lost_upload`,
also with `--parent`.
