# Bounding unsaved work

## Problem

With the default settings, and users who wrote once a second, a host's death cost 36 to 267 s of appended writes and 95 to 1,022 s
of rewritten pages. The worst case had only 512 KiB dirty: the budget of uploaded bytes deferred its checkpoint for four intervals.
Three of 18 busy sessions were younger than 5 minutes, had no snapshot, and ended as `dead`.

## Decisions

These options were compared by reasoning. Only the chosen ones were measured.

| Question | Chosen | Rejected |
|---|---|---|
| What is bounded | The age of a write when it is saved | The interval between checkpoints, which omits the upload's time |
| When the checkpoint starts | At 1/2 of the age | At 3/4, or earlier by the last upload's duration, as in 0cb8704b: [the next upload can be larger](bugs/larger-upload-misses-unsaved-age.md). An estimate from the dirty bytes misses a later burst and a slower store. |
| Which VMs | Those with a request in the last `max_unsaved_age` | All: a QEMU guest is always dirty, and would upload every 22 s until its idle timeout |
| A session without a snapshot | Saved within the bound, even if clean | Restarting it from its template after a loss, which needs a new transition |
| Congested store | Continuous uploads, within a quarter of the host's window | A pause after a slow upload, as in 0cb8704b: it also follows an outage, and the window already limits the traffic |
| An adopted VM | Its checkpoint is due at once | Keeping each write's time on the host's disk, which can stall or be erased |
| Hosts with `--checkpoint-interval 0s` | No default bound | Applying it, which would turn on checkpoints that an operator has turned off |

## Cost

`sandplane sim --scenario NAME --reduced --seed 0`, with `max_unsaved_age` set in `[cluster]`. Simulated; one seed.

| Scenario | Bound | Uploaded GB | Upload p50, s | Eviction p99 in the wave, s | Cold resume p50 and p99, s |
|---|---|---|---|---|---|
| `idle-wave` | None | 224 | 0.8 | 119 | 0.209, 0.316 |
| | 120 s | 263 | 0.8 | 115 | 0.208, 0.336 |
| | 30 s | 299 | 1.9 | 116 | 0.210, 0.321 |
| `fleet-roll` | None | 142 | 1.1 | 200 | 0.165, 0.257 |
| | 30 s | 157 | 5.1 | 182 | 0.180, 0.280 |
| `host-faults` | None | 120 | 1.4 | | 0.152, 0.393 |
| | 30 s | 165 | 4.4 | | 0.150, 0.397 |

So 30 s costs 11 to 38% more uploaded bytes. The reference profile writes each page twice on average; a guest that rewrites one
set of pages continuously uploads that set every 22 s. The simulator's coarse pages of 32 MiB overstate small checkpoints.
All 17 reduced scenarios keep their bounds.

Those are the figures of 0cb8704b's schedule. The present schedule, ranking and migrations together change them as follows, at 30 s (one seed):

| Scenario | Uploaded GB | Eviction p99 in the wave, s | Wave, s | Cold resume p99, s | Missed resumes |
|---|---|---|---|---|---|
| `idle-wave` | 300 → 310 | 0.95 → 2.0 | 12.1 → 16.6 | 0.31 → 0.23 | 0 |
| `fleet-roll` | 159 → 164 | 33.4 → 34.4 | 39.0 → 42.0 | 0.26 → 0.25 | 0 |
| `fleet-roll-migrating` | 159 → 163 | 23.0 → 25.7 | 25.1 → 27.2 | 0.27 → 0.27 | 0 |
| `fleet-roll-congested` | 295 → 297 | 3,674 → 3,702 | 3,679 → 3,703 | 60 → 60 | 235 → 218 |

The apparent regressions of that seed were single samples. In the congested roll, whose checkpoints are off, the p99 of cached resumes went from 0.27 s to 59 s. That class has 0 to 3 samples, and
a fifth of all returns wait over a minute for a slot. With seeds 0 to 2 such a wait fell among the peer resumes instead, in both builds: 38, 55 and 49 s in 0cb8704b, and 60, 30 and 50 s in 6fcb6894.
The idle wave ends with its slowest eviction: after 12.1, 15.9, 12.2 and 11.6 s in 0cb8704b, and 26.2, 11.7, 12.2 and 11.7 s in 6fcb6894 (seeds 0 to 3). The 26.2 s were one read-back on the host
that every preloaded session names as its last. With the later bulk window, seed 0 takes 12.1 s again.

A guest that rewrites one set of pages continuously uploads it half again as often as before.
The scenarios begin with all VMs dirty, which saturates the store for minutes, and no schedule meets the bound then.

## Ranking

| Option | Why not |
|---|---|
| Earliest deadline first | In a wave the evictions have the earliest deadlines and the most bytes, so every write misses its own |
| A priority above idle evictions | A wave of evict calls still wins, the slots in flight still have to end first, and on a congested store every host would take a whole window from the drains |
| **A reserved quarter of the window** | Chosen. It is what background checkpoints had on an otherwise idle host, so the fleet's shares hardly change. |

Within that quarter the smallest remainder goes first, and a pack does not wait for those of over four times its size. These options were compared by reasoning.

## Migrations

The destination restores a fixed saved snapshot, and the driver has one capture at a time, so a checkpoint and a transfer exclude each other. The source reports a checkpoint as `MigrationBase`,
whose record replaces the destination's VM in the same command. So no destination can be activated on a former snapshot, whatever is delayed.

A first design saved the source only before its transfer. Three more triggers then delayed a checkpoint without a bound, because the phases decided when a save was allowed. Now the deadline decides the phase, at each step:
a due checkpoint precedes or interrupts the transfer, and has half of the age. If it is not stored by then, the store cannot meet the bound anyway, and the transfer runs to its end.
Its first round then has every page since the saved snapshot. Round numbers continue, since a delayed duplicate could otherwise give one number to two captures, and the destination would miss the pages between them.

| Rejected, by reasoning | Why |
|---|---|
| The API requests a checkpoint between two migrations | It covers neither drains, aborted migrations nor the read-back |
| The destination restores only once the source is ready | Each migration would take longer, and a late record would need its own fence |
| A due checkpoint always has priority | On a congested store one is always due, and migration is what ends a roll there |
| Turns that double after a slow checkpoint | Each turn repeats the transfer, and saves nothing while the store is congested |
| Two captures at once, and a destination that keeps its former base | It needs no restart, but changes both backends, the collector's roots and the recovery of destinations |

The costs: a VM whose transfer takes over half of the age, even just after a checkpoint, no longer moves. It is aborted after eight restarts, and a drain evicts it. A restart needs a free slot beside the replaced VM.
The last round is not interrupted, nor is a transfer that follows a checkpoint which a short outage of the store has delayed.

In the reduced `fleet-roll-migrating` (seed 0, simulated) the wave took 32.0 s instead of 30.7 s, with 125 evictions both times. The p99 of cold resumes was 0.27 s instead of 0.29 s.
## Checks

- `swarm` samples every session every 100 ms, and requires each acknowledged write to be captured within half of the age (`max_unsaved_age_exceeded`). Time does not count while an upload
  is in flight, during a migration that has met a slow upload, or a fault keeps the host from capturing or from learning its assignment. No store fault, drain or stalled disk stops that clock by itself, and an agent's restart only until the adoption.
  It does not bound an upload's duration, so scripted tests cover the ranking and the stalled disk. It finds `r23_migrations_cancel_checkpoints`.
  It found neither `r23_restart_resets_age` in 310 seeds with an agent's crash, nor `r23_drain_suspends_age` in about 190 with a drain and a store fault, probably because the load's own evictions and checkpoints save its sessions first.
- `orderings/unsaved_age.rs` crashes the VM of a user who rewrites one page every second, at 13 different times, and counts the lost
  writes. With the bound off it loses all 200 of 200.
