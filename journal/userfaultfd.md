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

"Only in a hole" is safe only if no missing page ever has wrong bytes. Four ways to get them, found by reasoning:

- The undo of a failed write leaves zeros in a missing page. The VM now punches the holes again.
- An agent of an earlier restore copies after a reset. The VM replaces the mapping and never reuses its address, because
  the kernel does not check that a range belongs to the userfaultfd that copies into it.
- An install names a hole that was never missing. The agent gets the missing set with the mapping.
- A `pwrite` allocates a huge page around a hole. The VM allocates its own writes with `UFFDIO_COPY` too.

The stand-in does not fault in the kernel. It still asks the page store whether a page is missing, because a blocked
request must be cancellable, and the simulator runs that code. It shares the installs, the fault queue and the captures.
