# The time that CI takes

## Problem

A cold `.ci/run` took 16 to 18 minutes on 32 cores, before the README's commands and the fault tests under CPU load
were added. The goal is 15. `cargo test` ran alone, because leases of a few seconds expired beside other steps.

## Measurements

One run each, on 32 cores that other builds shared (load average 25 to 200). Wall times on an idle machine are lower.

| Part | Wall | CPU |
|---|---|---|
| Cold release build, 10 jobs | 408 s | 1,112 s |
| The README's `fleet-roll`, on one core | 517 s | Not measured |
| `cargo install` after the release build | 2 s | Not measured |
| Process tests; the slowest that passed, the stale backup, took 48 s | 117 s, with two tests that timed out | 346 s |
| Snapshot engine tests, nearly all of it in the model test of generations | 46 s | 14 s |
| Restore tests | 28 s | 9 s |
| `swarm` tests | 27 s | 19 s |
| Fleet tests | 14 s | 61 s |

The test of the planted bugs was not measured: in that run one seed did not end, because a host retried an upload without delay.

## Options

| Option | Result |
|---|---|
| Run the test binaries concurrently, with another test runner | Not built. CI would no longer run the README's command, and `fleet-roll` takes longer than all of the binaries above. |
| Run every step concurrently once the builds are done | Chosen. Most steps wait for timers or use one core. The time is that of the builds plus that of the slowest step. |
| Run `fleet-roll` at its reduced size | Rejected. The README prints the full size. |

`.ci/cpu-load` keeps two cores to itself, so that its load is the one that it states. Clippy has its own target
directory, because it would hold the lock that the test steps need. A machine with fewer than 16 cores runs the steps in sequence.

## The full size

`.ci/fleet` runs three scenarios at 800 hosts. On a machine with a load of 50 to 70 they took 9 to 12 minutes and 5.0 to 6.2 GiB each, and the script 730 s with a development build.
The builds end after 3 minutes, and the other steps after 16, so it starts after the builds and runs beside both later groups.

| Option | Verdict |
|---|---|
| `--stop-after`, as CI once did | Rejected: it omits the settling, audit and leak checks |
| The files as they are | Rejected. Any change of simulated code draws new samples, and a time or a missed cold resume exceeds its bound on about one seed in ten. `fleet-roll` would also repeat the README's detailed run. |
| **The files without those bounds** | Chosen. The promises, settling, audit, leaks, watched VMs, the size of each failure and the totals of misses remain. |

## Back under 20 minutes

A run took 28 minutes, of which the full-size `fleet-roll` had 25, at the lowest priority. It has 110 million events of about 10 µs each.
Counted by task, at the end of its warm-up: page loaders and their cache writes and installs 39%, VM tasks and uploads 11%, Raft with `apply` and the monitor 11%, request handlers 10%.
There is no polling or scan among them: the events are those of restores and of the checkpoints that `max_unsaved_age` adds.

| Change | Result |
|---|---|
| Collect mimalloc's heap every 1,000,000 slow allocations instead of every 10,000 | The collection was 0.6% of a profile at 1.8 GB and 12 to 14% at 7 GB, because it visits every page |
| A hash table for the simulated store's reads; keys built by `concat` | Those functions had 1.7% and about 3% of the profile. Not timed. |
| The fleet starts after the release build, at the normal priority; two groups of test binaries; the cases do not wait for the README's simulation | Not timed alone |
| The drain's scrub in the elevated queue, since the run waits for `drained` | Rejected. The reduced run ends after 489 simulated seconds instead of 609, with 11% fewer events, but the p99 of returns rises from 0.53 s to 0.77 and 1.0 s. |
| The monitor's restore of each saved snapshot | Kept. It is 11% of the profile, and is the check of the first promise. |

The rest of the profile is flat: no other function has 2% apart from `malloc`, `memcmp` and `memmove`. Thirty minutes of a full cell in five would need several threads, or a model of restores in place of the real engine.
