# The steps of a cached return

## Problem

On separate machines a return from the own cache spent 21 to 29 ms in control, 28 to 48 in the restore, and 69 in an answer whose hashing needs 17.
Agents used 5.9 CPU seconds for each GiB installed, for a goal of 2.5. **Six changes were tried. None gained more than the noise, and none was kept.**

## Where the time goes

6fcb6894 on one host with 4 cores, which it shared with the store, the coordinators and the load. Every return hit the cache, on `tmpfs`. `perf` samples of the agent and its VMs were assigned to the steps of 31 returns,
whose answers read 29 MiB on average. These are means in ms, from one run on a busy machine.

| Step | Elapsed | CPU time | Of which |
|---|---|---|---|
| Until the binding | 58 | 146 | zstd 39, `UFFDIO_COPY` 26, BLAKE3 19, staging and writing disk pages 15, reading the cache 6, starting the VM 4 |
| The answer | 47 | 67 | The guest's SHA-256 20 and its reads 8. The faults and the predicted pages beside them take about 29 in the agent. |

- **The restore is limited by the cores.** It keeps about three of the four busy. Decompressing, verifying and allocating alone cost about 2.5 CPU seconds for each GiB, so the goal leaves nothing for an upload or a pin.
- **The answer is within 1.7 times the guest's own work,** which is 28 ms and not the 17 of hashing alone.
- **Control takes 6 ms on loopback.** The rest of the 21 to 29 is mostly the links: 7 round trips of 1.6 to 2.9 ms, and the replicas' syncs.
- Outside a return, the largest cost is an eviction's reading of its cached packs, with the captures: `pread` and XXH3 were 16% of all samples, in another run with sandboxes of 214 MiB.

## What was tried

Each variant ran three times on an otherwise idle machine, beside the others, on 4 cores of its own: 28 VMs of 128 MiB, working sets of 24 MiB, and 52 to 82 returns in 70 s. Times are ms.

| Variant | Guess | Return, p50 | Restore, p50 | Answer, p50 | Agent's CPU s for each GiB |
|---|---|---|---|---|---|
| Unchanged | | 88, 82, 88 | 39, 39, 41 | 41, 38, 39 | 5.6, 5.4, 5.8 |
| BLAKE3 with another page in each of 16 SIMD lanes | A page fills only 4 lanes | 88, 85, 79 | 42, 38, 37 | 40, 38, 39 | 5.4, 5.4, 5.5 |
| Bulk compute jobs at nice 10 | They delay the urgent ones | 87, 84, 84 | 43, 41, 41 | 38, 39, 38 | 5.7, 5.7, 5.5 |
| Cached predicted pages wait for the working set | They take its cores | 88, 85, 83 | 39, 39, 37 | 39, 41, 38 | 5.5, 5.6, 5.6 |
| A fault installs 5 frames instead of 3 | Most runs need a second fault | 89, 86, 90 | 39, 40, 43 | 38, 38, 40 | 5.6, 5.8, 5.6 |
| Batches of 256 KiB, decoded in their task | Thread switches and CPU cache misses | 87, 98, 109 | 47, 54, 59 | 34, 36, 42 | 5.8, 5.7, 5.9 |
| The allocator never returns memory | Page faults in the buffers | 86, 81, 95 | 40, 40, 40 | 39, 38, 38 | 5.6, 5.4, 5.7 |

The wider hash may save 3% of the CPU time, and needs a module that BLAKE3's crate marks as unstable. Five frames removed about a tenth of the faults, and made each longer.

## Not built

| Option | Estimated gain | Why not |
|---|---|---|
| Activate before a cached working set is installed | The second commit and part of the answer: about 10 ms | An activated VM cannot move, so a stalled disk or driver would block a return that now goes to another host |
| LZ4 for working-set packs | About 9 ms on 4 cores | A new format, and more bytes in the cache and in every return from the store |
