# Records of deleted sessions

**Problem.** A deleted session kept its record in every replica's memory and snapshot, for good. At 700
deletes a second that is 60 million records a day. But clients choose the ids, and the record is what
makes a late duplicate harmless: a late create would revive the session, and a late delete or resume,
which need no epoch, would hit a new session with the same id.

**The bound.** No finite state can refuse every one of an unbounded set of arbitrary ids and accept all
others. Either ids are restricted, or they become reusable, or the set is stored elsewhere.

| Option | Verdict |
|---|---|
| Forget after a time, and start new sessions above every forgotten epoch | Keeps R1. Breaks R7: a late delete without an epoch destroys the new session. |
| Ids that contain their creation time, and a watermark | Exact and free, but only for generated ids. The API lets clients name sessions. |
| A Bloom filter of removed ids | Refuses fresh ids more and more often. |
| **A tombstone object in the store** | Exact. Costs 8 bytes for each deleted session, and a GET in each create. |

Only the last was built. A Bloom filter in front of the GET would save it for some years; a create is
not on the resume path, so it was left out.

## The argument

- A record is removed only after its tombstone is stored, no host has a VM of it and no object is listed.
- So an id with neither a record nor a tombstone was never deleted. The two are read at different times:
  a create can miss the tombstone, stall, and commit after its session was created, deleted and removed.
  The command therefore names the latest removal before its lookup, and is void after another. Removals
  come in batches of 4,096, so a lookup is rarely repeated.
- Three things create a record: a create, a host's report of an unassigned VM, and the search of the
  store after a restore from a backup. All three wait for a lookup. **The second was nearly missed**: a
  report of a disposable VM makes an invisible record, over which a create would have passed.
- A store that has lost its tombstones can let an id return. New sessions start above the highest removed
  epoch, so R1 holds even then.
- Before the first removal no lookup is needed, so logs of earlier releases replay unchanged (R24).

`r7_ignores_tombstone` and `r7_outdated_tombstone_lookup_applies` break the first and the second point.

## Limits

- `swarm` does not shorten `deleted_retention`, because its history checker expects `dead` for good.
  Removal is covered by scripted tests and one [promise check](promise-check.md) only, and the lookup during a restore by none.
- The delay is kept in memory, so replicas that all restart more often than every 12 hours remove nothing.
- A PUT that arrives after the removal is never collected.
- The invisible record of a failed create stays.
