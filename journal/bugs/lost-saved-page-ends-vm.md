# A VM lost its unsaved work with a page that its snapshot had

Found by the model that added the page checksums, as a limit of them. Another model wrote the case.

**How it showed.** A thin volume was full for a second while the kernel wrote restored pages back. The next read
of one ended the VM, and the session needed a rollback, although none of the lost pages was unsaved.

**Cause.** The only reaction to a wrong checksum was the exit.

**Fix.** The VM reports lost pages to its agent, which offers the saved snapshot's. The VM takes a page only if it
matches its checksum, and otherwise exits as before. While the snapshot cannot be read, the access waits and the VM is kept.
A lost page among those that are preserved for an open capture fails only that capture.

| Option | Result |
|---|---|
| Mark the page as missing again | Covers only pages that were never written since the restore, because the pager reads the VM's base. An open capture must hold no missing page, and paging ends once none is missing. Not built. |
| Offer a page, and let the checksum decide | Covers checkpointed pages too, and a wrong snapshot cannot put wrong bytes into the VM. Chosen. |

The first version waited while a stored snapshot was unrecorded, since the host might not know the saved one. `swarm` showed
that this can last for ever after a restart of the agent. That snapshot is now offered instead.

**Cost.** One more socket and task for each VM, and two appended commands. A VM of an earlier release closes that
socket. Each repair is a read of the cache or the store.

An eager QEMU guest's disk has no checksums; see failed-writeback-of-saved-pages-ends-eager-guest.md.

**Tests.** `lost_page_of_the_saved_snapshot_is_repaired_after_a_store_outage`,
`lost_page_that_differs_from_the_saved_snapshot_requires_a_rollback`,
`lost_page_is_repaired_only_with_the_bytes_that_were_written`, `lost_preserved_page_fails_only_its_capture`, and the case
`disk/lost_saved_page_ends_vm`. `swarm` has the fault `LostPages`.
