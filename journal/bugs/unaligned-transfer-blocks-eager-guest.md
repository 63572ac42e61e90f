# An unaligned transfer of 1,024 buffers stopped an eager guest

**Found by** the model that fixed `partial-page-zeroing-is-lost.md`, testing the alignment that this fix adds.

**How it showed.** On ext4, the guest's root wrote and read 1,024 separate sectors in one call, 512 bytes into a page of
`/dev/vda`. The call did not return within 40 s. With 1,022 sectors, or in a lazy guest, it did. The build without that
fix behaved the same.

**Cause.** Inferred from that threshold and from the fix; QEMU was not traced. QEMU 7.2 merges adjacent requests up to
`IOV_MAX` buffers. Aligning the result, for `O_DIRECT` or for `blkdebug`, adds two, and the request fails. QEMU then stops the
guest, and each retry fails the same way.

**Fix.** `request-merging=off` wherever QEMU aligns requests. A single request has at most 254 buffers. The guest cannot
see the option, and it is not part of a saved state.

**Cost.** Adjacent requests that the guest has not merged reach the host's disk separately. Not measured.

**Test.** `eager_guest_completes_an_unaligned_transfer_of_1024_buffers`.
