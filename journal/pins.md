# Pinning inherited packs

## Problem

The [read-back](read-back.md) downloads all that a VM holds at each eviction, and protects nothing afterwards. It cut the short wave
on real processes from 435 evictions (p99 5 s) to 115 (p99 20 to 29 s). The host's cache already has most of those bytes.

## Decisions

These options were compared by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| What is pinned | Whole packs. A few missing ranges are downloaded first. | Single frames. A partly cached pack cannot be rebuilt, so its repair needs a new snapshot without a VM. Storing it with holes under its own key would let a host with corrupt reads destroy an intact object. |
| Where a pin is recorded | In a trailer of the cache file | A record for each session: a second sync, and records that outlive erased files |
| Writes to a pinned file | Skipped | Allowed: a verified read can carry unverified frames between the needed ones |
| A template's pack that is already pinned | Renewed without a read | Verified again: up to the whole template from disk at each eviction |
| A pack that the scrub finds missing | The host asks for the owner's roots, by a linearizable read | Storing it again at once, which revives collected data; releasing it, which loses a deleted object |
| When a host is `drained` | It reports the applied index at which it had no pin and no VM | A flag `has_pins`, whose commit would have to precede the end of each eviction |
| Who repairs before a verdict | Every live host that keeps pins is asked for the one key | Tracking caches in the log |

## Gain

`sandplane sim --scenario NAME --reduced --seed 0`. Simulated, one seed each. The two columns are from commits about an hour apart,
between which placement also changed. The simulator charges almost no time for the cache's disk, so verifying and syncing cost too little here.

| Scenario | Measure | Read-back | Pins |
|---|---|---|---|
| `idle-wave` | Downloaded GB, restores included | 871 | 183 |
| | Eviction p99 in the wave, s | 116 | 10.3 |
| | Cold resume p50 and p99, s | 0.210, 0.321 | 0.149, 0.325 |
| `fleet-roll` | Downloaded GB | 721 | 570 |
| | Eviction p99 in the wave, s | 182 | 87 |
| | Cold resume p50 and p99, s | 0.180, 0.280 | 0.200, 0.396 |

On a later commit the eviction p99 was 20 s in `idle-wave` and 65 s in `fleet-roll`, with 175 and 587 GB.

Before any read-back, `idle-wave` downloaded 107 GB and `fleet-roll` 312 GB. Protection thus costs about 76 GB instead of 764 in the first,
and 258 instead of 409 in the second, where each drained host scrubs all of its pins.

## The idle wave

**Roofline.** A quiet VM was checkpointed 30 s after its last request, so its eviction uploads a few MiB: three store round trips (about 0.15 s),
and the archiving of the record (0.1 to 0.2 s). Verifying 725 MB of cached packs takes about 0.4 s beside that. The floor is therefore about 0.5 s.

**Profile.** In the timeline of the reduced `idle-wave`, evictions without a download took 0.3 s, and every slower one waited for its read-back.
A log line for each pack that could not be pinned at once gave two causes:

| Cause | Packs, coarse run | Detailed run |
|---|---|---|
| The cached pack has holes. The loader skips the frames that the guest has overwritten, or that a later snapshot has replaced. | 627 | 6,896 |
| The pack is not cached. In the coarse run all were on one host, which ran twice as many VMs; its cache was probably full. | 78 | 367 |

The guess that packs with over four holes fall back to a whole read was wrong: the detailed run had none.

| Option | Result |
|---|---|
| Pins alone | p99 12.6 s, 174 GB downloaded. Detailed: 3.3 s. |
| **Complete and pin the packs at 3/4 of the idle timeout** | p99 1.0 s, 168 GB; 1.7 and 1.0 s on seeds 1 and 2. Detailed: 1.2 s. Each pack is read from the disk twice, and a VM that is used again may have downloaded holes for nothing. |
| An early read-back that counts for the eviction | Not built. Damage after that read would go unnoticed, whereas a pin covers it. |
| The loader reads whole packs | Not built. Every resume would pay for dead frames, up to 0.9 times the live ones, ahead of pages that the guest needs. |

On stand-in processes (`workloads/idle-wave.toml`, one run each, a busy machine), the time from the idle timeout to `idle` fell from 72 s at p50 and
78 s at most to 0.84 and 2.8 s. Downloads fell from 3.4 to 1.5 GiB, of which the restores need about 1.3 GiB. The agents used 30 s of CPU instead of 25.
The run ends before any scrub. The full-size scenario was not run.

The reduced `fleet-roll` still misses its 23 s, with 38 to 52 s before live migration. A drain has no quiet time in which to start early.

## What the simulator found

- A deleted session whose forks live kept its collected packs in the cache, because its purge skips pins (`cached_data_leaked`, 6 of 300 seeds).
  The purge now makes their scrub due.
- The monitor took a repair for an upload of the VM that wrote the pack (`destroyed_during_upload`).
- `r30_pin_is_not_synced` fails seeds 119 and 278 of the first 315. Only 2 of 320 seeds leave a damaged pack to a pin, so the scripted
  orderings carry most of the evidence; a fault sequence that damages packs just before an eviction would raise that share.
- In `hosts-return-empty` the evictions ended after 104 s, before the poll that had to see the hosts still draining. The scenario now polls once.
- A drain's scrub first used the elevated queue. On seed 1 of the reduced `fleet-roll` a frozen VM's eviction then missed the settling bound. With
  the scrub in the background queue it passes, and seed 0's eviction p99 is 65 s instead of 67. That the scrub starved its read-back is inferred, not traced.
- On real processes, the scrub stored the packs of a collected template build again, because every template counted as needed.

## Not built

- Ending a pin because a later eviction on another host has pinned the same pack. Until then a session that moves leaves pins that
  the scrub reads once the cache is half full or after 6 hours, so a long run saves fewer bytes than these short ones. The plan: the report
  of a final snapshot says whether its VM held every page of the session, and the purge's reply names that VM.
- One scrub of a template for the whole cluster. Each host reads the template packs that it has pinned.
- An eviction without an upload for a VM that has not changed. It would save one manifest, about 0.1 s. A Linux guest always changes, a read-only
  period still changes the predicted working set, and in a store outage no VM is destroyed anyway, because its retirement is not archived. The
  new manifest and its listing also replace a damaged manifest and find missing objects while the VM exists, which pins do not cover.
- A pin's age starts again with each agent.
