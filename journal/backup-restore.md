# Backup, restore and overload

## The problem

A backup is stale when it is needed. The lost cluster went on issuing epochs, saving snapshots,
collecting the ones that the backup names, and creating and deleting sessions. Its VMs are alive and
their leases valid. Loading the backup as it is would reissue epochs, start second VMs, collect the
only good snapshots as garbage, and destroy VMs with unsaved writes as "forgotten".

## Options

| Question | Options | Choice |
|---|---|---|
| Counters | Backup + a gap: two restores of one file issue the same values. Ask the hosts: an absent host defeats it. Wall clock alone: a wrong clock goes below the backup. | max(backup + 2^32, Unix microseconds), below 2^53. `rollback_count` too: otherwise a client that saw 1 before the loss sees 1 after the next rollback. |
| Gate | Reconcile each session on first use, or refuse all clients until the store is searched | One global gate. The lease wait blocks every start anyway, and a create cannot be judged before the listing shows whether its id was used. |
| Lease wait | End it when all hosts have registered again | Always wait. The backup does not know all hosts. Searching after the wait also lets the lost collector's DELETEs land first. |
| Is a recovered session current? | Yes if its VM is found and all hosts are back | Never. A later VM can have acknowledged writes and crashed without a trace. Every session is `rollback_required`. |
| Surviving VMs | Destroy them; hold them until a client asks; save them | Adopt the newest that has run into a forced eviction, so it never serves unasked and its host is freed. |
| Hosts' reports against clients' rollbacks | Admit both at once | Reports first, for `suspect_timeout`. A client that accepts rollbacks automatically would otherwise discard a VM that is reported half a second later. |

"Newest" was first the highest VM id. That is wrong: a half-restored VM, or the replacement of a
rollback that failed, has the highest id and none of the writes. Drivers now report whether a VM has
ever run. A VM runs only after its predecessors were retired, so among those that ran the highest id wins.

`recovery-facts.md` has the later changes, which solve both of the following.

Not solved at first: a session deleted after the backup comes back, since the store keeps no tombstone. A
complete but unrecorded snapshot can be chosen while a DELETE for it is delayed by more than a lease.

## The epoch alarm

Rolling back all three disks under a running host showed that the alarm never fired. A serving VM has
nothing to report, and the host ignored the older assignments. Now the leader fences a host whose
applied index is above its own, and the next agent reports its VMs. Reports about unknown sessions
were dropped, so a second create could have activated the old VM; they now raise the alarm too.

## Evidence

- Simulator: `Plan::run_with_restore` runs a swarm seed's load and faults, restores a backup of random
  age with one agent down, and restarts the leader during the recovery. Of the first 600 seeds one
  failed, through the monitor: it judged a destroy that the lost cluster had approved against the
  restored table. With that corrected, seeds 0..2000 pass.
- Planted bugs: `r14_restored_session_is_current` is found by 6 of the first 10 seeds, and
  `r14_restore_ignores_old_leases` by the first.
- A host directory on a 16 MiB tmpfs, filled by a guest: the write got 503, earlier writes stayed
  intact, two creates moved to the other host, and a checkpoint and a drain completed.

## Overload

The coordinator's limit of 8,192 open requests left room in the Raft queues, and the guess was that
this sufficed. It did not. The flood is 2,500 connections to each replica that list 52 sessions, and
2,500 to one guest, for 15 s during an upload, with `suspect_timeout` 2 s:

```sh
cargo test -p sandplane --test processes flood -- --ignored --nocapture
```

| Server | Elections | Suspect hosts | 503 responses |
|---|---|---|---|
| One tokio runtime (1 run) | 7 | 6 | 5,983 of 17,883 API responses |
| Clients' connections on a second runtime (3 runs) | 0 | 0 | 0 |

Debug build, on 32 cores that other work kept at a load average of 60 to 80, so throughput figures
would mean nothing. Tokio polls tasks in turn, and a Raft message waited behind thousands of handlers.
The first bytes of a connection now decide its runtime. A CPU-bound flood mostly gets slow answers
instead of 429: requests wait for their first poll, and the connection limit bounds that queue.

Connections had no limit, so idle ones could take every descriptor, the log's included. Refusing
connections at a limit would refuse heartbeats as well; closing the least recently used does not.
