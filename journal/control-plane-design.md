# Design details of the control plane

The constants, heuristics and reasons behind what [Architecture](../docs/architecture.md) summarizes, as of f39b5342. The code is authoritative.

## Coordinators and hosts

### Assignments and reports

A host gets one assignment for each VM: `Restore`, `Serve`, `Evict`, `Hold` or `Retire`. Updates
carry the log index of the host's latest change, and the host applies them only in ascending order.
A VM without an assignment is frozen and kept until the coordinators adopt or retire it. A host's report is a function of the VM's present state,
and is repeated until the assignment reflects it. No rule needs a message to arrive once, or in order.

| Operation | Commits on its path |
|---|---|
| Cold resume | resume; VM restored |
| Return during an upload, or resume of an active session | resume |
| Idle eviction | VM idle; snapshot stored; snapshot archived; snapshot final |

A resume then waits until the host admits requests under the epoch (R25). The host tells every replica so,
outside the log, and a replica that does not hear it within 300 ms asks the others. After 1 s it also sends the guest
`GET status` under the binding, since an answer shows the same. The log gets that fact
with the host's next report, or after 1 s, so that a resume still succeeds while the host is cut off.

A host has one batch of reports in flight. While commits take more than twice its fastest, it holds back
idle VMs, the snapshots of idle evictions and destroyed VMs for up to 1 s, so that they share batches.

### Recovery

After a joint restart the replicas may have lost commands without knowing it. They commit nothing until the hosts' indexes are compared with the log, and start no VM
until the archive's last command is. A difference begins a recovery. If the store is slow, they first commit the index at which the log ended, because Raft
may compact the entries that the comparison needs, and archive nothing until it ends.

Assignments are sent at once, and name the index that they need. The host delays only that VM's effect, so R6 holds
and a waiting `Retire` delays no resume. Every update carries the timeline, the archived position and the commit index.
The host keeps them in `log-position`, and refuses updates, grants and registrations of an earlier timeline. After each
segment the leader pushes only to the hosts with a VM that waits for it. If the segment records snapshots, the leader also
commits that fact, so that no replica shows an older snapshot than another has shown.

### Host streams

A host keeps one stream open to each replica: a POST whose two bodies carry length-prefixed messages.
Requests on it are answered in any order, so a heartbeat never waits for a report. The host sends heartbeats
and reports to the leader, the leader pushes each change once, and the host acknowledges its index. The other
streams carry bindings, health, challenges, and a ping every four heartbeat intervals.

| Failure | Response |
|---|---|
| The leader changes | The new one announces itself and pushes on the streams that it has. No host connects. |
| The leader does not answer a report | The host repeats it on another stream within 250 ms. That replica commits it, forwards heartbeats and pushes. The host returns when the leader answers a ping. |
| A host does not acknowledge a push | After 200 to 400 ms the leader asks the other replicas to push. Every heartbeat reply also carries what its host lacks. |
| A stream gives no reply for a heartbeat interval | The next request opens a new one. Until that has answered, each request is sent on both, because on a slow link a new stream needs several round trips. |
| A heartbeat has had no reply for a whole interval | The next one goes to the next replica, on a new stream if any request is waiting on the present one. |
| A stream closes | The host opens it again after about a heartbeat interval, or at once if a request needs it |

### Placement

The replica that proposes a command ranks the hosts, in the `scheduler` crate. The command carries the best four, and the state machine
adds each one's current *load*: its share of slots in use, plus 1/32 for each restore in flight. It never exceeds a host's VM, memory or disk
capacity, and falls back on any host with room, so an outdated ranking fails no request. A host that the request names is the only candidate, whatever its health.

The VMs of a host that was `lost` count until its next agent reports them absent. VMs without an assignment count once the agent
has reported them. A host takes no VM before that report if its agent has listed such a VM at its start or the previous agent had one, and
after a restore or a removal of its VMs' records. The files of another cluster's ended VM do not count.

A session records its restore *attempts* until one of its VMs runs. A request makes up to four placements. A host refuses a lazy restore if its disk has
no room for the snapshot's own pages; up to eight refusals do not count as placements. The score compares, in this order:

| Criterion | Best first |
|---|---|
| Tier | Healthy without an attempt; healthy, and then `restore_failed`, with an attempt, except in the fourth placement; unhealthy without an attempt; any other with an attempt; `store_unreachable` or `write_denied` once the session has an attempt |
| The host's latest attempt | The oldest. A request's first placement ignores this among healthy hosts. |
| Lease | Archived, because a VM on another host waits for that |
| Zone | One in which this request has no attempt, apart from refusals |
| Load, less a discount for caches | Up to eight hosts that run the template get a quarter of the lowest load. The session's last host gets that and 25 points. While that host is live, each host of its zone gets 6 more. |

So each retry tries healthy hosts again, and the fourth placements reach all the others.
Beyond a burst of 32, only one placement in eight may give up a cache to balance the load. The others use the
cached host, unless it has four more restores in flight than the cheapest. So hosts that join empty fill
gradually, and each host runs few templates.

| Fault | Cause |
|---|---|
| `unresponsive` | Its stream has closed, it did not answer a probe while other hosts did, its certificate is refused, its URL leads to another node, or it refuses the token of the current node token. The leader checks the URLs of 256 hosts every 10 s. |
| `driver_stalled` | A restore waited to create its VM, install pages or load the device state, and none of these ended for 10 s |
| `store_unreachable` | Its requests to the store made no progress or it has not seen the cluster marker yet, and it could not read that marker within 2 s; or a PUT has made no progress for 55 s, and none has succeeded in that time; or PUTs have failed for 55 s, and none as long as the shortest of them has succeeded; or its store is a copy |
| `write_denied` | The store denied its latest PUT. A host tests this at its start, and every 2 s after a denial. |
| `disk_stalled` | A write and sync in its data directory, which each probe starts, has not ended within 3 s |
| `disk_full` | Its data directory has less than 64 MiB available |
| `restore_failed` | It failed a restore that another host then completed, or that ran out of placements while a healthy host was untried. A damaged read of a template that is known to be damaged does not count. |

A host can have several faults; `fleet hosts` shows the most severe. The leader commits these observations. A host is `healthy` again when it has answered three probes, a second apart, about as
promptly as healthy hosts. A restart of its agent resets the health, with two exceptions. A full disk is reported in the registration.
`store_unreachable`, `write_denied` and `disk_stalled` remain until the new agent has completed a PUT and passed three probes, within
3 s each. Health never affects a lease or an activated VM (R26).

### Moving a restore

A restore leaves a host that does not carry it out, unless every resume of it has named a host:

1. The leader probes the host at once if its stream is closed, after 25 ms if it has not acknowledged the
   assignment, and otherwise after 150 ms. The host answers at once if it has read from the store meanwhile,
   and otherwise after a read of the cluster marker.
2. Without a good answer within 50 ms, the leader probes eight other hosts, each of which reads the marker. After a
   move or a `disk_stalled` answer, each also completes a write to its disk. Hosts that the restore has left are probed
   only if there is no other, or if the previous search found none.
3. The restore moves to one that answered, if its own host reports a problem, or has been silent for 100 ms and for
   four times as long as that answer took.

A restore's own downloads can delay its host's answers. So steps 2 and 3 wait for a grace period without a good answer: as
long as the restore had run at the last good one, up to 1 s, and at least 400 ms after one move, 1.6 s after two, and so on.
A restore that fills the link of every host therefore stops moving. For a `driver_stalled` answer the period is at most
1 s for each earlier move, so each host with a stalled driver costs a restore little more than 10 s.

A fourth placement does not move from a `disk_full` or `write_denied` host to one with an attempt.
Nothing moves when all hosts are slow or lack the store. The first three delays grow, up to 2 s, while more than one
in five expires for a healthy host. Beyond a burst of 256, the leader searches for at most every second restore. Such a move
never fails a resume. A restore is also replaced, up to three times, when its host reports a failure, restarts,
drains or turns suspect.

A host checks that it still receives from a replica before it reports `Restored`, because an activated VM cannot
move. If the host fails in the few milliseconds after that report, the resume waits for it, as any session on that host does.

### Silent hosts

- A host sends a heartbeat every quarter of the shorter of `suspect_timeout` and `lease_duration`,
  and at least every 2.5 s. It counts its lease from the sending, on `CLOCK_BOOTTIME`. It does not wait
  for the previous reply, and accepts a grant for as long as that can extend the lease.
- The leader grants only after a quorum has confirmed its term, at most 128 times in a heartbeat interval
  for all hosts together. It expires a lease
  `lease_duration × 1.01 / 0.99 + 250 ms` after the grant, which allows each clock a rate error of 1%.
  A new leader starts the timers of live leases anew. The silence of any other lease is committed once in each
  `suspect_timeout`, and a new leader continues from there. Because a term can be shorter than that, a new leader also
  commits the silence of a host that has not reached it within 1.5 heartbeat intervals, twice in each interval. Such a
  lease is renewed before its next grant.
- The leader counts silence only while it could have granted a lease. It confirms its quorum four times
  in each heartbeat interval, and at most one interval counts between two confirmations. After an election,
  a quorum loss or a pause of the leader, no lease changes its state for `suspect_timeout`, unless its silence exceeds
  the due time by that much.
- A host that has received no reply for `suspect_timeout` gets a reply without a grant first. A
  one-way partition therefore expires the lease on both sides. The first such reply postpones the expiry
  until `suspect_timeout` after it.
- The VM enforces the deadline itself, so it holds while the agent is dead or paused. The proxy
  checks it again before each part of a response.
- A grant after a lapse starts no VM. Each VM is started again by its own assignment.
- A VM follows the lease of the last incarnation that reported it. A restarted agent that cannot
  find a VM reports it as absent, which retires nothing, since its disk may be old or empty. It reports a VM whose process it
  finds without waiting for the VM to answer; if the new lease is shorter than the previous one, the
  report counts only once the VM is frozen or the previous lease has expired.
- An agent keeps the `lease_duration` with which it registered. A changed setting applies to a host
  when its agent restarts.

## Replication

### Guarantees

| Operation | Where | Result |
|---|---|---|
| `propose` | any replica | The command is synced on a majority and applied locally. It is applied at most once, even if messages are duplicated or the leader changes. |
| `read_barrier` | any replica | The local state includes every command that any replica applied before the call. |
| `confirm_leadership` | the leader | The same, and a majority confirmed the returned term after the call began. |
| `read` | any replica | The local state. Without a barrier it can be stale, and after a restart older than before. |

None of these depends on clocks. Concurrent proposals share messages and syncs, and concurrent
barriers and confirmations share quorum rounds. A replica has up to 8 batches of proposals in flight to
the leader. The leader has one ordered stream to each follower for entries, with up to 8 appends of
4,096 entries or 1 MiB in flight, and one for heartbeats.

| Error | Outcome of a proposal |
|---|---|
| `Overloaded`, `TooLarge` (above 4 MiB) | Not submitted |
| `Timeout`, `Stopped` | Unknown; it can still be applied later |
| `OutcomeLost`: the replica caught up through a snapshot meanwhile | Unknown |

### Starting and recovery

A replica refuses connections while it loads its disk. Until it has caught up, it answers API requests
and hosts with 503 at once, so that they use another replica; its peers, `/v1/overview`, `/metrics` and the health checks
are served.

A replica cannot tell whether its disk was rolled back, so after a start it asks **all** peers
for their term and last log position. The maxima are its *floor*. A majority would not do, also among five: the omitted peer can be the
leader or candidate that still counts a reply which the disk has forgotten.

| Phase | The replica |
|---|---|
| Floor unknown | Only answers its peers' floor queries. |
| Log below the floor | Follows leaders at or above the floor's term. Votes only in later terms, and only for logs that reach the floor. Does not campaign. Repeats the query, in case the floor names an entry that was never synced. |
| Durable log at the floor | Is a full member. It is ready once a read barrier has passed, and for as long as it has heard from a leader (as leader: from a majority) within 8 election timeouts. |

If a peer has not caught up either, or is skipped, the floor can miss committed commands. The replica announces that to its peers
before it uses the floor, and all look for lost commands, including one that kept running.

A cluster initializes when every member reports an empty log. A restart of all three needs no
operator.

A clean shutdown spares the next start its floor (R39). The replica leaves a *restart proof* in `--runtime-dir`: a digest of its group, its members, its
durable vote and its last position. A start removes the file before it sends anything, and skips the floor only if the disk has that digest.
The directory must be on a tmpfs, so that no restore of a disk brings a proof back. A replica writes none if it had not reached its floor, or
while a search for lost commands is open. Reverting a machine together with its memory defeats the proof, as it does a running replica.

| Situation | Action |
|---|---|
| A disk is lost or corrupt | Start the replica with the same id and an empty data directory. |
| A machine is replaced | The same. If the address changes, start the replacement first, then restart the peers one at a time with the new address. Each restart can stall commands until that peer is back. A stable DNS name avoids the restarts. |
| A peer is gone for good, and a replica waits for its floor | Prefer starting an empty replacement, which answers floor queries at once. Otherwise list the peer in `--lost-peers`, and remove it afterwards. If the waiting replica's own disk is empty or old, the override can lose commands. |
| Two disks are lost | Start both empty. They copy the others, and recover by themselves if it lacks the newest commands. |
| All disks are lost | Recover from the archived log. |

The first leader commits a random group id, which every message carries from then on. A replica
refuses messages with another group id, and messages addressed to another replica id. Messages
under `/raft/v5/` require the node token.

### The archived log

- The leader creates each segment with `If-None-Match: *`, one at a time, and sends the new end to its peers. Without commands it writes nothing.
- A follower writes if the archive has not advanced for 1 s, or for 2 s as the second follower.
- A writer that finds the key taken reads that segment. If it ends with a command of its own log, it continues. If it has a later
  timeline, the replica exits. Otherwise the replicas have lost commands.
- Trimming deletes old bases before old segments, and a writer checks after each create that its base still exists. So a paused
  writer does not count a segment that it has recreated.
- The writer reads from Raft's own log, so a store outage needs no memory. `sandplane_archive_lag_seconds` shows how long it has lasted.

On a store that ignores the condition, the writer looks for the key first, and also stores the segment as `copies/SEQUENCE-HASH`. If a late PUT replaces
a segment, a replay reads that copy. If it replaces the last one, the next write detects that and adds a base, and a recovery appends
the commands that only the copy has.

If the last segments are damaged when all replicas restart, a base continues the archive, unless a host shows that the log lacks their commands.

### Backups

`export_backup` streams the state after a read barrier, with a format version and a checksum. To
restore it, start all members with empty directories and the same backup (`--restore`). They do not initialize
while their backups differ, and ignore the setting once any member holds data. The new cluster gets
a new group id, and starts 2^20 terms and 2^36 indexes above the backup, so it reuses no term or
index of the original. It then replays the archived log, which replaces the backup's state.

### Files

Both have a format version. A damaged last frame is dropped as a torn write; if it had been synced,
that is a rollback, which the floor covers. Any other damage, a gap in the segments, or a missing
snapshot stops the start with an error that names the file. A failed write or sync stops the replica
and is never retried. Linux keeps the data of a failed sync readable and never writes it, so each start
writes the last frame again. It needs free space for a copy of that frame, the file `last-frame`, from which
the next start continues after a crash.

A single-member cluster has no peer to learn a floor from, so it cannot detect a rollback.

A snapshot is written once the log has gained `snapshot_threshold` entries, and one entry for each 2 KiB of
the last snapshot. While a peer lags by more than `retained_entry_count`, the leader waits three times
as long, so that the peer can follow the log. A peer that needs a snapshot gets the leader's present
state, not the file.

The log since the last snapshot stays in memory. A snapshot is streamed while it is written or sent.
While it is received or loaded, it takes memory equal to its encoded length. Sizing has
the measured memory, throughput and restart times.

### Deleted sessions

A delete writes a *tombstone* of 8 bytes, `PP/CLUSTER/tombstones/SESSION`, before any object is collected, and
before its 204 unless that takes over 5 s. So a recovery without the archived log does not undo it either. The session keeps its record for 1 to 2 times
`--deleted-retention` (12 h) after its last VM is destroyed or that VM's host is `lost`, and until its objects are
collected. Leaders count that time in the log, so it is longer by any time without a leader, and by up to two minutes for each change of leader. If such a host returns after the removal, its agent exits, and the
next one destroys the VM.

| After the removal | Result |
|---|---|
| A create with the id | 410, as before |
| Any other request | 404 |
| A create with a new id | Reads the store once, and gets 503 while that fails. The session's first epoch is above that of every removed record. |
| A host has cached data of the session | It is purged, as for any id without a record. |
| A host reports a VM of it, or a restore or the leader's listing in each `--sweep-interval` finds an object | The leader finds the tombstone and restores the deleted record, so both are destroyed. That record has the default sizes and counters, and a repeated delete may name any epoch up to its own. |

A cluster that was restored from a backup also looks for the tombstone at every create. It adds a
note with its counter floor to each delete, and to each recovered session that
a client accepts. A later restore ignores a tombstone if a cluster with a higher floor has accepted or saved the
session, so a late PUT of the lost cluster deletes no later work.

### Tuning

These are fields of the crate's `Tuning`. `sandplane coordinator` has no flags for them, and uses the defaults.

| Field | Default | Meaning |
|---|---|---|
| `heartbeat_interval` | 100 ms | An idle leader sends one message to each follower per interval. |
| `election_timeout` | 350 ms | A follower starts a pre-vote after 1.5 to 2 times this without a leader. |
| `rpc_timeout` | 1 s | Timeout of one message |
| `request_timeout` | 5 s | Timeout of one operation, retries included |
| `max_pending_operations` | 16,384 | Limit of pending proposals, and separately of pending reads, per replica |
| `snapshot_threshold` | 100,000 | Minimum number of entries between snapshots |
| `retained_entry_count` | 50,000 | Entries kept below a snapshot for lagging followers |
| `segment_bytes` | 16 MiB | Length at which a segment is closed |
| `snapshot_chunk_bytes` | 1 MiB | Length of the chunks in which a snapshot is sent |

### Slow links

After a call that took longer than half of `election_timeout`, a replica measures the round trip to its
fastest peer. While two measurements in a row are that slow, it multiplies every duration in the table by
the smallest integer that makes `election_timeout` last three round trips, and logs `peers are slow`. So
round trips below 10 s make the cluster slower, but do not stop it. A sudden rise can cost an election, and one to over 3 s
can outlast the leases.
A pause or a partition changes nothing. The factor halves with each fast measurement.

The round trip to each peer is measured in the same way. If it exceeds a fifth of `election_timeout`, the timeouts of
the calls to that peer alone grow in proportion, so one distant replica catches up and does not delay elections.
When the round trip falls, so does the timeout of a request that is in progress.

A message of 16 KiB or more that times out while the peer answers heartbeats doubles the timeout of such messages to that
peer, up to 256 times, so a follower also catches up through a narrow link. Each fast reply halves it.
