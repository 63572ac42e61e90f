# A full disk blocked the eviction of an eager guest with many unsaved writes

Found by the model that let captures overflow into memory, as a limit of that. Another model wrote the case.

**How it showed.** A guest with 128 MiB of memory wrote 144 MiB to its disk. Its host's disk filled, and the drain waited
until space was added.

**Cause.** A capture copies an eager guest's changes from QEMU's file to the supervisor's. Refused pages went to memory,
up to the guest's memory size.

**Fix.** Beyond that limit the supervisor keeps only a checksum, and reads the page from QEMU's file. If the guest
changes it there, the read fails like that of a lost page, and the next capture takes the new contents. A guest that is
being evicted is frozen, so its upload never fails that way. A higher limit was rejected, because a host's guests have
five times more disk than memory.

**Tests.** `pages_beyond_the_memory_limit_are_read_from_the_mirror_until_they_change_there`, and the case
`qemu/large_eager_write_blocks_full_disk_drain`.
