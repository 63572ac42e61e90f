# A lost page of the supervisor's copy ended an intact eager guest

Found by a model that wrote none of the code, testing the page checksums with disk faults.

**How it showed.** A device failed for a second while the kernel wrote back the supervisor's `memory` file. The guest
kept acknowledging writes. The next capture ended it, and everything since its checkpoint needed a rollback.

**Cause.** The checksums (`../page-checksums.md`) ended a VM at any lost page. An eager QEMU has its own copy of every
page, and the supervisor reads its files only to compare and to capture them.

**Fix.** Once those copies are loaded, a failed read is an error and no exit, unless the file system is shut down. The
comparison overwrites a page that it cannot read, in memory if the file refuses it. A capture that meets a lost page
fails, and the next one compares again, also for a frozen guest. Changing only the comparison would have left the exit
during an upload, which is when those pages are written back.

**Cost.** A replaced page counts as dirty.

**Tests.** `eager_guest_survives_the_loss_of_the_supervisors_pages`, and the case
`disk/failed_writeback_ends_intact_eager_guest`.
