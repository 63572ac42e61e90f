# Uploads that wait for no download, and returns that wait for no disk

## Round trips

**Problem.** An upload took 7 store round trips in sequence, or 9 with compaction: the parent's manifest, the
template's manifest, pack indexes, packs, the manifest, a listing and the marker. Compaction and the copy
of the working set downloaded clean pages, so with 300 kB/s of downloads a checkpoint did not end in 30 s.

| Step | Now | Round trips saved |
|---|---|---|
| The two manifests | From the cache. The template's is also read from the store, beside the PUTs. | 2 |
| Indexes | From the cache, or downloaded beside the PUTs for the batches that start later | 1 |
| Listing and marker | Together | 1 |
| Pages for compaction | From the VM | 1, and their bytes |

That leaves 3, or 4 with compaction; a test asserts the 3 with a store that delays each request by 1 s. The
steps were not timed separately. The manifest could go beside the last pack, but the listing must follow
both, and a manifest that names a pack that is still being encoded cannot be hashed.

| Source of clean pages | Verdict |
|---|---|
| The store | Waits for downloads, and spreads unnoticed damage or fails on it |
| The cache | It holds 10 GiB for 64 VMs by default, drops writes under load, and cannot say what it holds without reading it |
| **The VM** | Needs no decompression. The capture now protects clean pages too, so a write to one during an upload costs a copy. |

A pack of which the VM lacks a live page is not compacted. A session that is always evicted before its load
ends can therefore exceed twice its live bytes, until it once stays longer.

**What went wrong.**

- The first version read only cached indexes for scattered writes. That saves 32 GETs an eviction, but a fault
  test failed: those reads are the only way in which an eviction notices an overwritten pack while the VM can
  still replace it. The downloads came back, off the path.
- They were then cancelled when the packs were stored, and lost the race against the five reads that confirm
  a defect. A second test failed for the same reason: the eviction had become faster than the confirmation of
  a page fault's failed read. An upload now waits for any read of its session that has shown a defect.
- After a cold resume, the first 16 batches were not compared with indexes that were not cached, so up to 128 MiB of
  pages that were rewritten with the same bytes were stored again. Waiting for the indexes without a limit failed the test
  in which the store throttles every read. An upload now waits up to 200 ms, which costs one GET's latency when an index is not cached.
  An evict call's upload still does not wait, and can store such pages again.

## Returns during an upload

**Problem.** On separate machines a return during an upload took up to 9.5 s. We guessed that the VM's
memory file waited for writeback.

**Method.** Stand-in processes on one 8-core machine with 32 GiB. Two hosts use its disk; the coordinators and
the store use `tmpfs`. Two sessions return during their uploads, while three of the reference size resume
cold every 8 s. A run has 33 to 50 returns, so the tail is its maximum. Cells list each run, in ms.

| Disk limited to 100 MiB/s | p50 | Maximum | A running VM's p50 |
|---|---|---|---|
| Memory in a file | 24,112; 34 | 41,926; a miss | 336; 30 |
| Memory in a memfd | 58; 946 | 9,774; 23,972 | 32; 26 |
| And the I/O scheduler, two commits, and capture reads in chunks | 32; 33 | 21,769; 44,583 | 26; 28 |
| **And background reads paced by the kernel's dirty pages** | 39; 36; 35 | 437; 49; 56 | 31; 30; 30 |

The first three rows alternated; the last ran afterwards, and its first run began with the dirty pages of a
killed run.

**The guess was half wrong.** The memfd alone left stalls of 10 to 24 s. The kernel throttles every process
that writes any file, and the VM's one thread also installs disk pages. The cause was the background load,
which dirtied pages faster than the disk wrote them. The host now starts one background read in 500 ms while
unwritten pages exceed the kernel's background threshold, which is below the point at which it throttles.
We did not try `sync_file_range` after each range: it would write out pages of short-lived VMs that
otherwise never reach the disk. A cgroup's own dirty limit is not seen.

| Disk not limited, and more writes | p50 | Maximum |
|---|---|---|
| Memory in a file | 54; 43; 38 | 157; 89; 96 |
| Memory in a memfd | 60; 52; 52 | 327; 166; 130 |
| With the later changes, capture reads of 8 MiB in the queue of control operations | 110; 87 | 821; 678 |
| Capture reads of 256 KiB on their own socket | 77; 39 | 687; 105 |

On a fast disk the memfd is 6 to 13 ms slower at p50, which we did not explain. We kept it, because a
hypervisor's memory is not a file either, and did not measure the pacing without it. The last two rows use
a generator whose content costs more CPU, and returns there overlap the previous write, so compare only
within a pair. An earlier set of runs had the coordinators' log on the hosts' disk, and measured its `fsync`.

## A race that the faster upload exposed

The test of a damaged pack failed again under load. The upload had waited for the read's verdict, but the host
hears of damage only when the whole load has failed, after it has tried each frame alone. The eviction ended
in between, and the session became `idle` instead of `dead`. The engine now remembers a confirmed defect for
10 s, and an ordinary upload that would inherit that pack fails by itself, which makes the host take a rewrite.
