# A stored but unrecorded snapshot blocked the repair of a lost page

Found by `swarm`, and independently by a model that wrote none of the code, testing the repair of lost pages.

**How it showed.** An agent was killed between storing a snapshot and reporting it, and the disk lost a page. The drain never ended.

**Cause.** A repair waited until the newest stored snapshot was the saved one, and only an upload that needed the page could make it so.

**Fix.** A stored successor of the saved snapshot is offered first, and any other stored snapshot is ignored. The checksum decides.

**Tests.** `lost_page_is_repaired_from_a_snapshot_that_the_host_does_not_know_as_saved`,
`lost_page_is_repaired_from_a_stored_upload_that_a_rewrite_has_replaced`, and the cases
`disk/unreported_snapshot_blocks_page_repair` and `disk/stale_stored_snapshot_blocks_page_repair`.
