# Checksums of a VM's pages

## Problem

A VM's files are written through the page cache and never synced. After a failed writeback Linux
marks the page clean, and once it is reclaimed a read returns the device's old bytes without an
error. Those bytes were served and saved (`bugs/failed-writeback-serves-stale-pages.md`). The only
guard, a file's length and modification time, missed that and fired on a harmless `touch`.

## Options

They were compared by reasoning; only the chosen ones were built.

| Option | Why not, or why |
|---|---|
| Sync each write, or `O_DIRECT` | Prevents the loss, but every guest write and every restore would run at the device's speed, and a stalled disk would stop every guest. |
| Poll the file's writeback error after each read | Cheap and exact, but it ends a VM whose pages are all still cached, overlayfs ignores `sync_file_range`, and it does not see another program's write. |
| Write the cached pages again after such an error | Would save most VMs, but races with reclaim, so it needs checksums anyway. Not built. |
| Unlink the files | Covers only other programs. |
| **A checksum of each page, in a memfd** | Covers every cause, ends a VM only for a page that is really gone, and lets the agent verify its own reads after the VM has crashed. |

The checksum is XXH3, 64 bits. CRC-32 was already a dependency, but all versions of a page that ends
with its own CRC-32 have the same CRC, and databases write such pages.

An eager QEMU guest writes its disk's copy without the supervisor, so that file has no checksums. It
gets the second option, before each forwarded chunk and after each capture, and `fdatasync` on
overlayfs. The supervisor's own pages of such a guest are a second copy, so a lost one is written
again (`bugs/lost-second-copy-ends-eager-guest.md`).

A lost page that the saved snapshot also holds is repaired (`bugs/lost-saved-page-ends-vm.md`).
