# Cells

## Problem

One Raft group cannot carry a region's bursts, and its failure freezes everything. Several groups must still keep one promise that spans them: an id names at most one
session, for ever, although clients choose ids, repeat creates, and reach routers that are outdated (R40).

## Who may create an id

| Option | Result |
|---|---|
| A directory service with a record for each id | Rejected without building it. Every create needs two commits, and the directory is again one group whose failure stops all creates. |
| A table of slots, with a handover for each | The first plan. It needs an assignment policy, the table in each cell and router, and a fence against a late duplicate of an old handover. |
| A consistent hash of the id and the number of cells | Chosen. Cells are never removed, so the list of members is the whole table, it only grows, and an id moves only to the newest cell. Archiving the longer list *is* the former owner's handover. A late duplicate is a shorter list, and is ignored. |

The cost is that cells get equal shares and cannot be removed. Of 50,000 sequential ids, ten cells got 4,860 to 5,157 each. The hash omits the tenant, so that the router needs no
authentication; two tenants' `s1` share a cell.

## Existing sessions

| Option | Result |
|---|---|
| The new owner asks the former ones at each create | No copy, but cell 1 would take part in every create for ever, and `apply` could not check the answer. |
| A Bloom filter or hashes of the ids | Smaller, but a false positive is an id that no cell will create. |
| The ids themselves | Chosen. The export includes the tombstones in the bucket, or a late duplicate would create a deleted id again, and what the former owner itself has imported. |

Three cases were found by reading, before any test failed:

- A create that is in progress at the handover is exported, and may then fail. Its record is removed without a tombstone, and each cell would refer to the other for ever. The former owner keeps such ids in `retained_ids`.
- The new owner's failure would hide the former owner's sessions. So the router asks the owner and all former owners at once, about ln N + 1 cells, and caches the answer as a hint. It skips that if those had no session at the handover, or the id names its cell.
- Replicas that lose their disks form a new cluster at the same URLs, which owns every id. Each routed request names its cluster.

A recovery from the archive keeps R40 because an export waits until the members are archived. A backup can be older, so an imported cell creates nothing until it has the members of the others.
That did not cover a backup that knew of no other cell: it owned every id. A header from the router would miss direct requests, and would not tell `cell sync` whom to ask. So a cell writes its members to the bucket
before it confirms a change of them, and an import reads them. The record is beside the counter floors, so other clusters' imports send no further request.

## Forks and snapshots

A fork shares its parent's objects, so it stays in that cell. Reserving each chosen id at its owner would allow any id, for two more archived commits, a dependency on every cell, and a
directory entry that a tenant could add without a quota. Instead an id can name its cell, and a wrong one is refused with the prefix to use.

Snapshot names are reused, so they do not fit a permanent owner.

| Option | Result |
|---|---|
| Look in all cells, then create | The first version. Two simultaneous requests both succeeded at the first try in the simulator, and the name then gave 409. |
| Look again after the create, and withdraw | Rejected without building it. A hedged attempt can confirm the snapshot that the other attempt then withdraws, and two replacements can delete each other's. |
| A lock in cell 1 | Needs a timeout for a router that crashes, and then a fence anyway. |
| A fence for the name in each cell | Chosen. A router reads the fence of its cell, advances the others', looks, and creates if the first is unchanged. Nothing is withdrawn or expires. It costs an archived commit in each other cell, and both requests can fail and be retried. Each tenant's names share 4,096 fences. |

A generation was a log index, which two cells share: a late delete removed a later snapshot in another cell. Routers now put the cell into its high bits.

The id for an E2B idempotency key names the cell of its snapshot, so a repeat made a second sandbox after the name had moved. The adapter now looks for the id of every cell before the create, and
for the others again before it completes the sandbox. That is about 2N reads and needs all cells. A record of the key in one cell would need only two, but also a quota and a retention.

## The router does not hedge

A 4xx means that the request applied nothing, and a resume without a fence is a new request each time. A second delivery by the router would break both. It moves to another replica only if
it could not connect, and rotates among the healthy ones, so that the client's own hedge reaches another.

## Tenants and templates

Cell 1 decides, and a copy compares until it finds no difference, so racing or interrupted copies converge. Sending one request to all cells does not: generations differ between cells, and
two updates can arrive in different orders. Dividing a quota by the number of cells would refuse a tenant whose forks all lie in one, so each cell enforces all of it.

Two faults of `cell sync` were found by reading. A revocation that only cell 3 had reached cell 1 after cell 2 was compared, so there is a second pass. And after an import of cell 1 it revoked
the later keys in all cells, for good, so cell 1 first takes them from the cells that were not imported.

## Runs

- A debug build with 40 synthetic hosts in each cell, on an overloaded machine: `cell add` took 4.3 s for a first cell with 21,000 sessions and 10 tenants. The 2,238 resumes that ran through the router meanwhile had no failure, and a p99
  of 200 ms against 218 ms before. The router used about 0.65 ms of CPU for each resume with its eviction, and 0.13 ms for each create of a batch.
- E2B's Python SDK created, ran commands, paused, connected, forked, took snapshots and listed on two cells of QEMU guests, and used cell 1 while the replicas of cell 2 were stopped.
- The simulated cells created nothing after a recovery. That was the fixture: a synthetic host sent no inventory, for which a recovered cluster waits.
- Seeds 0 to 99 of `cargo test --test region -- --include-ignored` pass: three cells are added by a process that crashes, under partitions, duplicates, paused routers and a recovery, while half of the requests bypass the routers.
  Their hosts are synthetic, and `swarm` has no cells.
- Two cells, their store and a router ran with TLS on loopback: `cell add` with a template, a tenant's sessions, and two simultaneous `snapshot create` with one name, of which one succeeded.
