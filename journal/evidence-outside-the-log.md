# Evidence that outlasts the replicated log

## Problem

A restore or a rollback of all disks takes the log back, and a copy of the bucket duplicates the marker. Tests on real
processes lost work in each case (`bugs/lost-log-serves-stale-snapshot.md`, `bugs/late-tombstone-deletes-live-session.md`,
`bugs/copied-bucket-stays-writable.md`). The state could not show what had happened, because it had gone back itself.

## Options

| Question | Options | Choice |
|---|---|---|
| When to look for lost commands | At every resume: one listing on the critical path for good. At every start of a replica: a listing of the store in each rolling restart. | Only if no peer has kept running. The result is in memory, so a rollback cannot bring it back. |
| Which cluster wrote a tombstone | Its body: a late PUT replaces a later one. A list of the live ids for each restore: tens of megabytes. | Notes beside it, whose keys hold the counter floor. Lookups still read one key. |
| When the store id changes | At each start: interrupts uploads in every rolling restart. On a flag: the operator who forgets a host forgets the flag. | When most replicas share a new address. |
| Where an idle timeout survives | An object for each update: a PUT in each E2B create and `set_timeout`, which would then need the store. | The lineage of manifests, and later also a hint for which an update waits at most 1 s. |
| How to keep evidence that no listing, capture or heartbeat gives | A PUT that each start or update must complete: a store outage then stops them. An immutable object for each event: needs collection. | Hints: one key for each session or host, overwritten in place. They only add evidence, so a stale or damaged one is harmless. |

## Cost

`coordinator-faults --reduced` restarts all replicas. Its `outage_recovery_seconds` on seeds 0 to 2 was 2.64, 2.71 and
1.90 before, and is 2.69, 2.79 and 2.84. Other fixes landed between the two measurements, so the share of this one is
not known.
