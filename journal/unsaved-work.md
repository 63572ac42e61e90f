# Bounding unsaved work

## Problem

With the default settings, and users who wrote once a second, a host's death cost 36 to 267 s of appended writes and 95 to 1,022 s
of rewritten pages. The worst case had only 512 KiB dirty: the budget of uploaded bytes deferred its checkpoint for four intervals.
Three of 18 busy sessions were younger than 5 minutes, had no snapshot, and ended as `dead`.

## Decisions

These options were compared by reasoning. Only the bound's value was measured.

| Question | Chosen | Rejected |
|---|---|---|
| What is bounded | The age of a write when it is saved | The interval between checkpoints, which omits the upload's time |
| When the checkpoint starts | At 3/4 of the age, or earlier to leave twice the last upload's duration | At 1/2 always: half again as many checkpoints, although most uploads take 1 to 2 s |
| After a burst of requests | Once no request came for 1/3 of the age, and the oldest write has 1/2 | At once: with a request every 6 s, each would be a burst |
| Which VMs | Those with a request in the last `max_unsaved_age` | All: a QEMU guest is always dirty, and would upload every 22 s until its idle timeout |
| A session without a snapshot | Saved within the bound, even if clean | Restarting it from its template after a loss, which needs a new transition |
| Congested store | Pause for the upload's excess over half of the age | Continuous uploads, which cannot meet the bound either, and slow the evictions |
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

These checkpoints have the lowest priority, which is why the median upload takes longer in a wave. A drained host's evictions
take minutes there, so the bound is not met on a saturated store. The distribution of the age in a wave was not measured.

## Checks

- `swarm` requires the capture to begin a quarter of the age before the deadline (`max_unsaved_age_exceeded`). The planted
  `r23_age_omits_upload_time` fails 7 of seeds 0 to 59.
- `orderings/unsaved_age.rs` crashes the VM of a user who rewrites one page every second, at 13 different times, and counts the lost
  writes. With the bound off it loses all 200 of 200.
