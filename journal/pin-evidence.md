# Evidence for the release of a pin

**Problem.** Pins made the cache hold the only good copy of some packs, but the cache still removed files as if they could be downloaded again. Nine scripts lost
data that way ([bugs](bugs/), the files `pin-*.md`). Seven places ended a pin or removed a file, each on its own grounds.

**Decision.** `ObjectCache::release_files` is the only one left, apart from the eviction of unpinned files for space, and takes a `ReleasePermit` that only `scrub/` can construct.
The coordinator's two answers share one function, which applies the collector's conditions.

## Proving the store

| Option | Result |
|---|---|
| Read the marker after each pack, as before | A copy has the marker. It was also a quarter of all GETs, on one key. |
| Accept an address that a replica has recorded, as reports do | Needs a new field in the reply, which 0cb8704b's replicas lack, and misses a proxy that leads to a copy |
| A challenge for each scrub or migration | Three PUTs each, and a migration's pause would include them |
| **One challenge for each agent and store id** | Three PUTs, GETs and DELETEs for each start of an agent. An intact read is verified by its hash, so it needs no marker. |

The request is a report without events, with an empty address. 0cb8704b's replicas answer that with a challenge too, so an upgrade can be undone in either order.
A name or proxy that changes while the agent runs stays invisible, as it is for uploads.

## Proving that nothing needs a pack

A linearizable read was not enough. A delete that is not archived can be undone by a recovery, a missing record can be an import's, and a repair in a sealed bucket may miss the copy.
So the replica waits for the archive, wants a record or a tombstone, and reads the lender mark if its history is not whole. Without evidence it answers "any object may be needed",
and the scrub stores the pack again, so that no drain waits for good.

## Replaced packs

An upload removed the packs that it replaced, and a restore the files of a session that had run elsewhere. A fork can need either. Asking for roots after each checkpoint
would cost a request and a manifest for each fork, so both now only leave the files to be evicted first.

## A pin's age

A time in the trailer would make 0cb8704b misread the pack's length after an undone upgrade. Scrubbing all pins at each start would download up to 9 GiB a host in every
rolling upgrade. The file's modification time is that of its trailer, also for 0cb8704b's pins. If the clock has been set back before it, the scrub is due.

## In `swarm`

Under 1% of the seeds left a damaged pack to a pin, and 43 of 400 now do. With faults at random times, five of six planted bugs passed about 110 seeds each. So the monitor now starts the host's fault
at the moment of such a pin, and checks each erasure whether or not the store is damaged.

| Planted bug | Caught by, among seeds 0 to 399 |
|---|---|
| `r35_purge_trusts_listing` | 4 of the first 118 seeds |
| `r30_purge_trusts_local_state` | 11 of 30 seeds with a lagging replica |
| `r30_unreadable_file_has_no_pin` | 2 of 8 with an unreadable disk |
| `r30_marker_proves_store` | 1 of 8 with such a pin and a copy of the bucket |
| `r30_rollback_pins_no_template`, `r30_purge_ignores_lender_mark` | None that was tried. Only scripted tests catch these, and the other planted bugs of `pin_evidence.rs`. |

## A loss that a tester could not explain

One run damaged a pinned pack just before all replicas lost power, and two sessions ended `dead`. Its script took the trailer for a promise, but a pin covers only damage that precedes the scrub's read,
and the trailer is truncated after that read. A cache of 24 MiB scrubs all the time. Once the script skipped the packs that had just been read, 338 damaged packs lost nothing.
That explanation is an inference: the run was not reproduced, and on that release a lagging replica's answer could have had the same effect.

## Costs

- A cache fills up to `--cache-size` sooner, with replaced packs.
- A deleted session's files stay while the archive is stalled. After an import, those of a deleted session that was ever forked before it stay until they are evicted.
- Another cluster's pins, and a cache file that cannot be read, block `drained` until the operator deletes them.
- A rollback reads from the store each pack of its template that it cannot pin.
