# Lazy restore

An eager restore downloads about 700 MB of a session's own data before the VM runs, which takes
0.56 s on a 10 Gbit/s link even with nothing else to do. The goal is 250 ms at p99.
[Restore](../docs/storage.md#restore) describes the result.

## Roofline

A working set of 24 MiB is about 10 MB in the store. With the manifest that is 11 parallel reads.
For a lognormal first byte of p50 26 ms and p99 90 ms, the slowest of 11 has a median of about 58 ms
and a p99 of about 137 ms. One MiB takes 12 ms on a connection of 85 MB/s. So the reads need about
70 ms at p50, before commits, installation and the guest's own work. One request in 2,000 stalls for
a second, which is one resume in 180, and more for larger working sets.

## Measurements

All figures are simulated. The scenario is `idle-wave` at a twentieth of its size (40 hosts, 10,000
sessions, 2,000 active, 300 evictions, 245 returns, 1.25 GB/s into the store and 5 GB/s out), with
`cold_share = 1.0` and `bytes_per_page = "8MiB"`. Each cell has seeds 1 and 2. A run has only 373 or
374 resumes, so its p99 is about the fourth slowest.

| Variant | First answer p50, ms | p99, ms | Activation p99, ms | First minute's reads p99, s | Downloaded, GB |
|---|---|---|---|---|---|
| `restore_mode = "eager"` | 3,857, 3,967 | 10,522, 9,941 | 10,501, 9,914 | 0.46, 0.51 | 346, 357 |
| Lazy, `hedge_percent = 0` | 106, 106 | 222, 254 | 193, 216 | 1.26, 1.20 | 337, 353 |
| Lazy, hedged | 103, 108 | 192, 205 | 130, 129 | 1.27, 1.09 | 349, 355 |
| The same with `cold_share = 0`: the 251 and 261 resumes on the previous host | 33, 35 | 64, 67 | | | 131, 114 for all resumes |

- Eager restores queue for the store's bandwidth. Lazy ones download as much, but after the answer.
- Hedging cost 763 and 837 extra requests in a run. It leaves the median alone. With 32 MiB pages,
  store stalls reached the p99 in two of three unhedged runs (1,066, 1,083 and 411 ms) and in no
  hedged one (337, 325 and 339 ms).
- The cost of laziness is in the first minute: its reads take 0.6 to 0.8 s longer at p99, and more
  than 1 s in total.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Where is the working set? | Ordinary packs, whose byte ranges are in the recorded reference | A redundant copy would need its own collection and accounting. A location in the manifest would cost a second round trip. |
| What does an adopted VM read? | The reference that the VM itself holds | The first plan put the base in the assignment. Coordinators that were restored from a backup do not know it. |
| Pin the base, or follow the saved snapshot? | Pin it, and switch only after corruption | Following races with the collector after each checkpoint. The cost is that the base's objects stay until the VM is retired. |
| How does the cache know which ranges it has? | It does not | Every frame has a checksum, so a hole is a miss. There is no metadata to sync or to repair. |
| Does the background load pause for faults? | No, only for other VMs' restores | A guest that scans its memory would starve the load that ends its faults. The alternative was not measured. |

Range size, read-around size and the hedging quantile come from the calculation above and were not
tuned.

## What went wrong

- With the scenario's own 32 MiB pages the hedged p99 was 325 to 339 ms, although activation took 125
  to 136 ms. The slow resumes that I read in the timeline preloaded two pages and waited for a third:
  the limit of 72 MiB on a working set is two such pages. With 8 MiB pages that tail is gone.
- Background installs competed with the stand-in guest while it computed its first answer. The load
  now starts at the first fault or after 75 ms. Its own gain was not measured.
- The full-disk test limits the agent's file size, and the first cache write past that limit killed
  the agent with `SIGXFSZ`. The agent now handles the signal.
- `swarm`'s VMs are so small that they were fully loaded before most faults. It now sometimes delays
  the background load and skips the working set.

| Planted bug | Seeds that caught it |
|---|---|
| `r16_collects_page_source` | 3 of 48 |
| `r15_read_around_ignores_overrides` | 3 of 147 |
| `r15_unreadable_frame_reads_as_zeros`, now also in lazy loads | 3 of 233 |
| An adopted VM reads its template | 1 of 132. Replaced by a scripted test, with `r15_adopted_vm_is_not_paged`. |
| Nothing loads the pages that a full capture needs | 0 of 129. Removed; a process test covers that path. |
