# An upload reread an unreadable capture without limit

**Found by** models that wrote none of the code, testing a broken control connection, and lost writes under an eager QEMU guest.

**How it showed.** The VM served, but no checkpoint or eviction of it ended any more.

**Cause.** Every failed read of a capture counted as transient. A capture ends with its connection, and QEMU's supervisor writes a
lost page again only for a new capture. A VM has one upload at a time, so no new capture was taken.

**Fix.** After eight failed reads in a row the host ends the upload and captures again, reusing the stored packs. It does not if the
VM has exited, since that capture is then the only copy.

**Rejected.** A distinct error for each cause: any cause that was missed would block the VM again.

**Tests.** `an_upload_whose_capture_has_ended_is_replaced`, and the cases `core/broken_control_connection_blocks_eviction` and
`disk/lost_page_blocks_eager_eviction`.
