# Waiting for the archived log

A recovery replays the archive, so an effect that rests on a later entry can be undone: a destroyed VM is needed again, a
snapshot that was shown as saved is unknown, or an accepted rollback is forgotten. Rule R29 makes such effects wait. The
constraint was that a cold resume and a return must not, because the archive's lag is several times their latency.

## Decisions

| Question | Chosen | Rejected, by reasoning unless a number is given |
|---|---|---|
| Who delays an assignment | The host, for that VM alone | The coordinator: updates apply in order, so a held `Retire` would hold every later resume on its host |
| Where the awaited index lives | In the session's record. An idle record drops it once it is confirmed, and so stays as small as before. | A table of the unarchived tail in each replica: after a restart in a store outage it is unknown, so every return would wait |
| The default for a new command | Its reply and its sessions' VMs wait. One file lists the exceptions. | A flag that each author sets, which is how the hints came to miss cases |
| What a collector reads | The latest state. Its approval is an entry, and is archived before the deletes. A replaced cluster can archive nothing, so it collects nothing. | A copy of the state at the archived index, which a restarted replica lacks |
| How a host hears of progress | A push to each host with a VM whose index the segment passed, relayed like any other | Heartbeats: up to 2.5 s. A broadcast: 800 messages for each segment. |
| How reads learn that a save is archived | The leader commits `ConfirmSaves` after a segment with recorded snapshots | Each replica's own archived index: two replicas differ, so `saved_snapshot` could go back between two reads |
| When a snapshot is final | After that confirmation. The host first reports it as a checkpoint. | Accepting a repeated final report as the second step: a hedged duplicate of the first looks the same |
| A host without an archived lease | Its new VMs wait for the lease's entry | Only excluding it from placement: every path that picks a host would have to know |

## Cost

Real processes on one shared machine (load average 5 to 8), two hosts, stand-in VMs with 64 KiB dirty and no template.
The store had the latencies of `workloads/resume/wave.toml` and no other load. The calls were sequential, 300 ms apart.
Each cell has the medians of three runs of 15 calls in milliseconds, and the slowest call. The first pair of runs was
concurrent, and the others alternated. The release is an optimized build, and the other a debug build at `opt-level = 1`.

| Call | e5be025f | With the waits |
|---|---|---|
| Create | 15, 16, 18 (29) | 127, 109, 107 (232) |
| Evict, until `idle` | 214, 203, 202 (342) | 294, 372, 333 (478) |
| Delete | 142, 147, 154 (311) | 253, 281, 248 (408) |
| Idle timeout update, with its hint | 98, 113, 110 (179) | 119, 119, 109 (217) |
| Resume from the host's cache | 16, 19, 22 (31) | 17, 27, 19 (45) |

Each wait costs about one segment, 100 to 130 ms. A busy cluster also waits for the segment in flight. This create has
nothing to restore; a real one restores during the wait. All 17 reduced scenarios still meet their bounds at seed 0.

`--archive-activations` adds the same wait to every cold resume, and stops cached resumes in a store outage. It closes
one case: all replicas' disks go back, no segment was stored since the resume, and every informed host is silent.
That needs disks which can be reverted together, so it is off.

## The model

`cargo test --test archive_model` searches 1.7 million states, and shows for each of nine variations that it breaks a
promise. The full bounds, an ignored test, have 49.7 million states and no violation. Two variations are new:

- A create that does not wait serves, and a recovery forgets the session: 4 steps.
- A resume that does not wait for a new host's lease runs on a host that the recovery never asks, and the next resume is stale: 13 steps.

With one fault the search missed that a rollback must wait for its activation and not only its consent, even with
three VMs. So the quick bound has two faults and two VMs. Live migration is not modelled.

## What went wrong

- Reporting every final snapshot as a checkpoint first made it its own parent, and a first snapshot without a template
  was then read back although it inherits nothing. It is now skipped.
- The first timeout was a fixed 10 s. A repeated request commits a new entry, so with a slower archive it never succeeded;
  `template_is_registered_on_a_slow_store` showed that. The timeout now counts time without a new segment.
- I assumed that every writer of a tombstone followed an archived proposal. The invariant `tombstone_before_archive`
  failed in about 1 of 300 `swarm` seeds, through background tasks that acted on the committed delete. The wait is now inside `write_tombstone`.
- The invariant `collected_before_archive` first compared snapshot ids, and raised a false alarm in seed 186: a restarted
  upload leaves a second manifest with the same id. It now compares hashes.
- Hosts refused the timeline of an imported backup before they could confirm or reject its store. Such a cluster announces no timeline.
- Six fault tests cut all replicas off from the store and expected evictions or drains to continue. They now spare the
  archive's keys, or cut off the host. That dependency is a real cost of R29.

The planted bug `r29_destroy_precedes_archive` was caught in 10 of 10 seeds.
