# Memory under userfaultfd

## Problem

A restored memory page was written to a staging memfd, read back by the VM, and written to the VM's memfd, all of the
last two on the VM's one thread. Writers of one memfd also exclude each other, so more threads would not have helped.

## Installs

| Option | Result |
|---|---|
| The agent calls `pwrite` on the VM's memfd | A late or cancelled install would overwrite the guest's write. It needs a lock across processes, which a stopped agent would hold. |
| `UFFDIO_COPY` through the guest's own mapping | It maps each page, which hides the guest's reads from the predictor. |
| **`UFFDIO_COPY` by the agent, through a second mapping that the VM never accesses** | Each page appears atomically and only in a hole. That mapping's userfaultfd handles no fault, so it needs no privilege. |

`measure_installs`: 24 MiB in runs of 128 KiB into a new VM, median of 40, in ms. Three alternating runs of the test
profile, on 32 cores at a load average of 165:

| Pages in an install | Staged | `UFFDIO_COPY` |
|---|---|---|
| 16 | 81, 85, 91 | 48, 47, 58 |
| 256, as the loader sends them | 40, 36, 38 | 18, 15, 17 |
| 2,048 | 39, 31, 35 | 22, 19, 18 |

The guess that this would cut the host's CPU time was wrong. Four cold restores of 425 MiB, 125 MiB of it disk, cost 4.05, 3.62
and 3.39 s for each GiB before, and 3.49, 3.68 and 3.49 s after. The profile is led by zstd (18%), BLAKE3 (12%), the kernel's
first touch of new pages (10%) and wakeups (11%). All copies together are under 7%. The target of 2.5 s needs a cheaper codec, or
one hash instead of one for the frame and one for each page.

"Only in a hole" is safe only if no missing page ever has wrong bytes. Four ways to get them, found by reasoning:

- The undo of a failed write leaves zeros in a missing page. The VM now punches the holes again.
- An agent of an earlier restore copies after a reset. The VM replaces the mapping and never reuses its address, because
  the kernel does not check that a range belongs to the userfaultfd that copies into it.
- An install names a hole that was never missing. The agent gets the missing set with the mapping.
- A `pwrite` allocates a huge page around a hole. The VM allocates its own writes with `UFFDIO_COPY` too.

The stand-in does not fault in the kernel. It still asks the page store whether a page is missing, because a blocked
request must be cancellable, and the simulator runs that code. It shares the installs, the fault queue and the captures.

## QEMU

Only the creation of the userfaultfd has to happen inside QEMU. A preloaded library can do that, but `cargo install` installs
no library, and it would also run in a wrapper's shell. The supervisor instead stops the initialized QEMU with `ptrace` and
makes three system calls in it. QEMU keeps the descriptor, so that the supervisor's death cannot turn a missing page into zeros.

| Captures of mapped memory | Result |
|---|---|
| Synchronous protection, with copy-on-write | Every first write costs 54 to 74 µs in a prototype, against 2 µs. It remains for Linux 6.1, without copy-on-write. |
| A private mapping, flushed into the store | No capture could be overwritten, but each written page would occupy RAM twice. Not built. |
| **Copy the dirty pages: twice while the guest runs, then the rest** | A frozen guest's are copied only if it runs again. |

Clean pages were the trap. A compaction and a rewrite read them from the capture, and copying all of them would double the
memory. Each read is therefore followed by a scan of its pages. A compaction first has its pages copied, and leaves those that
are already overwritten in their old packs.

`measure_lazy_guest`: 128 MiB in a guest under software emulation, in ms. Three alternating runs of the test profile at a load
average of about 150 on 32 cores:

| Step | FUSE | userfaultfd and NBD |
|---|---|---|
| First write of new memory | 2,618, 1,699, 1,924 | 1,396, 13,939, 630 |
| First read of loaded memory | 1,564, 1,156, 1,027 | 338, 5,751, 187 |
| Second read | 154, 119, 88 | 206, 2,365, 86 |
| The guest's longest stall in a checkpoint of 140 MiB | 190, 161, 142 | 75, 445, 35 |
| Direct disk write | 918, 678, 719 | 581, 14,612, 371 |
| Direct disk read | 413, 337, 333 | 352, 7,974, 179 |
| 1,000 direct reads of 4 KiB | 762, 384, 879 | 437, 16,505, 239 |

The second run of the new path was about 20 times slower in every step, also in the second read, which has no fault. Its cause
is not known. Three further runs did not repeat it: first reads of 244, 241 and 240 ms, second reads of 119, 134 and 70 ms, and
stalls of 43, 41 and 100 ms. The first read takes 1.6 to 3.4 times the second, against a target of 1.3: that minor fault is the price of the
predictor's view. With a CRC over the data, `latency/first_touch_after_resume` measured 1.2 in one run. FUSE is deleted.

Eager guests still work on copies. Their disk uses `O_DIRECT` and so survives a failed writeback, which the page store's files
do not. Moving it to NBD first needs such writes in the store.
