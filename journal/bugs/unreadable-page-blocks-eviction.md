# One unreadable page kept a session `evicting` without limit

Found by a model that wrote none of the code, testing disk faults on loop devices.

**How it showed.** After a failed writeback ext4 answered reads of the lost pages with `EIO`. The upload
repeated its read for ever, the drain never ended, and no rollback was offered. A file system that was
shut down had the same effect.

**Cause.** Every failed read counted as transient.

**Fix.** The VM exits if there is a second sign that the page is gone: the kernel reports a failed
writeback of the file, or even an empty read fails. A count of retries was rejected, since it would
destroy a VM whose device is only away. So was `fdatasync` as the probe, which would send the dirty
pages to a failing device and so cause the loss.

A page that was written and can never be read is in `bad-sector-blocks-eviction.md`.

**Tests.** `failed_read_is_a_loss_only_after_a_failed_writeback_or_a_shutdown`, and the case
`disk/unreadable_page_blocks_eviction`.
