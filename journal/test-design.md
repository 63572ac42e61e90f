# Design details of the tests

The constants, heuristics and reasons behind what [Testing](../docs/testing.md) summarizes, as of f39b5342. The code is authoritative.

## Simulator

### The `swarm` scenario

The seed picks 1 to 4 hosts, 1 to 6 sessions of up to 72 KiB, 1 to 5 racing clients, all timeouts,
Raft's and the snapshot engine's sizes, latencies, clock drifts, the enabled `buggify` sites, and up
to 32 faults from a random subset of the kinds below. VMs and snapshots hold real bytes.

A seed that ends in 9 loses all replicas up to three times, and recovers under faults. The other seeds have these phases:

| Phase | What happens |
|---|---|
| Startup | Three replicas and the hosts start. Half of the runs upload a template. |
| Load, 45 s | Clients create, write, read, evict, checkpoint, resume, roll back and delete sessions, set idle timeouts and drain hosts, also repeatedly and with stale epochs and tokens. In half of the runs, guests also write without requests. Faults start and end. |
| Settling | All faults end, but some packs stay damaged. In some runs, hosts or one replica lose power for good. |
| Drains | The drains of the load must end. In two runs in five, an operator then drains all hosts. Afterwards every object is repaired. |
| Audit | Starts when the guests have served the requests that clients abandoned, or after the time that this can take. Every session that has a snapshot or a VM is resumed and compared in full, also if it was `snapshot_corrupt`. |
| Unattended guest | One guest writes without requests until its host has saved that work. In one run in four, the driver cannot count dirty pages. |
| Leaks | No VM or object may be left over, and no cache file of a deleted session. |

| Area | Faults |
|---|---|
| Network | Loss, duplication, reordering, messages up to 30 s late; the same for one kind of request or response; sustained latency of one node; hosts whose downloads fill a queue on their link; two-way and one-way partitions, with or without retransmission; handlers that are or are not cancelled when the caller leaves |
| Processes | Crash, power loss, pause and graceful shutdown; an agent down while its VMs run; VMs stopped while their agent runs; a suspended machine; a leader whose proposals of expiries stall |
| Operator | Confirms a power loss, drains a host, or has every snapshot verified |
| VMs | Crashes; driver operations that fail or stall; captures that end during their upload |
| Disks | Lost and torn unsynced writes and directory changes; stalled fsync; a host disk that blocks the creation of VMs; a failed fsync that leaves its data readable; full, emptied and rolled-back disks |
| Clocks | Rate errors; wall clock steps |
| Archived log | 409 and lost replies for its PUTs; a paused leader; lost announcements; a seal and its opening; nodes that use a copy of the bucket; a store that ignores `If-None-Match`; a writer of the lost cluster that was only paused |
| Store | Errors, throttling, congestion, outages for all nodes or one; PUTs and DELETEs that take effect after they failed or were cancelled; corrupt and truncated reads; one host whose reads always return the same wrong bytes |
| Stored objects | Packs, manifests and templates that are missing, truncated or corrupt until a repair; a lagging bucket that lacks the newest captures |

A fault can wait for a trigger: a restore, a write, a capture, a stored manifest or a recorded
snapshot. Some runs add a sequence: an election right after a replica loses its disk, a leader
change near a lease's expiry, a power loss of all replicas, late grants followed by silence, a host
that reaches only a deposed leader, a late copy of a registration, replayed reports, assignments,
drains or idle timeouts, late copies of resumes among VM crashes, pages that a host's disk loses, a store outage during transfers, a long quorum loss in which the leader keeps
its term, round trips just above the heartbeat interval or near half of the lease, a host that returns between the proposal and
the commit of its expiry, one host's corrupt reads, damage right after restores or before a verification, or a drain of a host whose agent is down.
In two of five runs with several hosts, an operator keeps migrating sessions, and hosts, VMs and the leader are killed, paused or cut off at a migration's rounds.
In one run in five, a host has a VM of another cluster, which is killed if it alone blocks a drain. In one in eight, a replica and a host, or all
nodes, restart with the endpoint of an empty store for a while.

Faults stay within the fault model:

- Clock rates are within 1%. One run in ten has errors of up to 40%, and does not check P3 and P5.
  In such a run, a replica that is left dead may also expire a lease in the next 30 s.
- A replica's disk is emptied or rolled back only once the previous such replica has caught up.
- A replica is left dead only after the others have started, since a start needs both peers.
- Most replicas get a wrong store only once the cluster is bound to its own, since they would otherwise choose the other.
- Guest requests are lost or late, but never duplicated.
- A stream between nodes behaves like TCP: a lost message is retransmitted with backoff and holds back later
  ones. A fault for one kind of message on a host's stream loses, delays or duplicates only those messages.
- Every damaged object is repaired before the audit, and the cluster's marker is never damaged.
  Persistent corrupt reads affect a host, never a replica.

A fifth of the seeds add two **tenants** that choose the same ids, probe each other's, exhaust their quotas and replace their keys (R41). A family then belongs to a third.

A quarter of the seeds add a **family**: two further clients fork sessions, name snapshots, rebuild a template and delete any of these. Each write
has its own cell, so a read shows exactly which writes a fork has (R36). Every DELETE is checked against what all sessions and named
snapshots need (R35). After the faults, each member and each snapshot must be readable.

### Invariants

Checks run within the event that changes a VM, the store or the committed state, and compare with
the simulated world. The history checker also checks every response that a client receives.
Checks read objects as they are after their repair, so damage excuses no other violation.

| Invariant | Checked |
|---|---|
| P1 | When a snapshot is recorded, an empty host restores it from the store, and it equals the VM at its capture. The saved snapshot never goes back. No DELETE removes an object that this restore read, and no object is overwritten with different bytes. A VM is activated only with the saved snapshot. Each page that is installed later equals that snapshot's, and none of its objects is deleted while the VM lacks a page. |
| P2 | A destroyed VM has no open capture, no PUT in flight and a committed retirement. Unless it was deleted or rolled back, it cannot run and equals the saved snapshot. An idle eviction does not complete within half of `idle_timeout` after a guest request or a resume. No agent changes a VM of another cluster. |
| P3 | Only the most recently activated VM can run or answer, and only while its session is `active`, `evicting` or being deleted. The epoch rises with each new VM. Stale epochs and tokens are refused. |
| P4 | `idle` has a verified snapshot. A session loses its VM only if that VM crashed, and gives it up otherwise only by a lease's expiry, an operator's confirmation or unreadable captures. All sessions settle within the bound, and none stays given up while its VM is intact. No VM or object leaks. A deleted session keeps no metadata, and no cache file after the purge interval plus 15 s. |
| P5 | A clean `idle`, and a resume without rollback, include every write that the previous VM answered. A rollback starts only by a request that names the current epoch. Every answer matches the client's model. An idle timeout never returns to a value that an acknowledged update replaced. |
| Isolation | A tenant receives nothing of another, no create or resume takes it above a quota, and each replica accepts a key exactly from its addition to its revocation. |
| Consensus | All replicas apply the same command at each index. |
| Process | No panic, busy loop or unexplained exit. |

| Rule | Check | Requires |
|---|---|---|
| R20 | `needless_corruption` | A snapshot becomes `corrupt` only if one of its objects was damaged during the verification. |
| R20 | `damage_overlooked` | A snapshot that could not be restored throughout its verification becomes `corrupt`. |
| R21 | `unexplained_expiry` | Faults account for the whole silence of an expired or lost lease; see below. |
| R38 | `unrequested_rollback`, `rollback_not_shown`, `automatic_rollback_missing` | In one `swarm` seed of five, a client never sends `allow_rollback`. Its policy acts only at an epoch that it has read, each loss of its writes comes with a higher count in the reply, and its session serves after the faults. |
| R22 | `rollback_to_damaged_snapshot` | A rollback gives up no VM if a manifest or one of the session's own packs has been damaged since before the rollback began. |
| R22 | `good_copy_not_saved`, `damage_not_reported` | In the snapshot after known damage, every page that the VM held can be read although the damage remains. If another page cannot, the snapshot is not recorded as `intact`. A capture that a late search finds is exempt only while it keeps its parent's `suspect` or `corrupt` mark. |
| R23 | `unsaved_age_too_low` | `unsaved_age_seconds` lags a write without a request by at most one measurement period. |
| R23 | `max_unsaved_age_exceeded` | A write of a guest in use is saved within its session's `max_unsaved_age`, unless the upload takes more than a quarter of that. |
| R23 | `writes_not_checkpointed` | That write is saved within 5 checkpoint intervals plus the settling bound. |
| R16 | `newest_capture_deleted` | No object that is newer than the saved snapshot is deleted, unless its session is. |
| Backups | `saved_session_lost`, `session_parameters_lost`, `epoch_reissued`, `deleted_session_revived`, `surviving_vm_given_up`, `fenced_writer_archived` | `cargo test --test restore` restores any earlier backup up to three times in a run, under faults, with and without the archived log. Each recovery keeps saved snapshots, templates, `metadata` and acknowledged deletes, raises epochs, and accepts no rollback before a reachable VM is adopted. |
| R30 | `good_copy_not_saved`, `pin_released_early`, `drained_with_only_copy` | A damaged pack that an eviction did not rewrite is intact and pinned on its host's disk, as a power loss would leave it, for as long as it is damaged and needed. That host is not `drained` meanwhile. |
| R33, R34 | `migrated_contents_differ` | A migration's destination is activated with the contents of its source. The checks of R29 and R30 also apply to its activation. |
| Drains | `drain_not_ended`, `drained_with_unsaved_vm`, `drain_not_idempotent` | A drain ends within the settling bound. A host becomes `drained` only if no VM that an agent can find there holds unsaved work. A repeated drain or undrain is accepted and changes nothing. |

The monitor knows when each host sent its last granted heartbeat. The silence since then is explained
only by the following, where a *renewal* is one heartbeat interval plus the round trips of two
heartbeats:

| Condition | Explains |
|---|---|
| None | One renewal |
| The agent is dead or paused, or heartbeats can be lost | Its duration, and one renewal after it |
| A replica is down, paused or cut off | One renewal at its start and one at its end. A renewal then tries all three replicas. |
| A late packet is still in flight on a stream to a replica | One more heartbeat interval in a renewal for each such replica, up to three intervals in all |
| Latency | Longer renewals, and one handshake after another condition. Its duration only if a renewal then takes longer than the lease. |
| No replica reaches a majority | One heartbeat interval of its duration, whatever else happens in it, and one renewal after it |
| Faults of the store, of VMs, of clients or of wall clocks | Nothing |

The settling bound, counted from the end of all faults, is

    30 s + pending bytes / bandwidth + host_lost_timeout

The last term applies only if a host, or the disk through which it finds its VMs, never returns. A dead
host's delayed heartbeat counts as a fault until it arrives. If clocks break the drift bound, the
slowest clock measures the last term.
`swarm` counts one upload and one restore of every session as pending. While a VM lacks pages of a
snapshot that is still damaged, its session also gets the time in which its host has read damaged objects,
up to 12 s for each damaged range that the host's VMs need in each of `precopy_rounds + 2` uploads. The host's other sessions get nothing.

### Writing a simulated test

`sandplane-runtime-sim` runs any code that is written against `sandplane-runtime`; its crate
documentation has an example. `sandplane-sim` adds a cluster whose invariants are always checked:

```rust
let simulation = ClusterSimulation::new(seed, ClusterConfig::default(), &RunOptions::default())?;
let report = simulation.run(async |cluster| {
    cluster.wait_until_ready(Duration::from_secs(10)).await;
    let client = cluster.create_client(cluster.client_runtime());
    let session = client.create_default_session().await.unwrap();
    cluster.kill_node(Node::Leader);
    client.evict_session(&session.id, session.epoch).await.unwrap();
    cluster.wait_until_settled(cluster.world().now(), Duration::from_secs(30)).await;
});
assert_eq!(report.violations, []);
```

Simulated code takes time, tasks and randomness only from `Runtime`; `clippy.toml` bans the other
sources. It marks rare states with `record_coverage` and legal but rare branches with `buggify`.

### What is not simulated

- The tokio runtime, the S3 client, the local store and the VM process driver. Contract tests run
  against both implementations of each trait.
- Threads. Tasks interleave only at `await`, so data races and lock ordering are not explored.
- TCP connections, except that a new one costs a round trip of the extra latency of a fault. Each request and response is one message, which takes its size divided by the
  interface's bandwidth; only store transfers share bandwidth.
- Destructors are run when a process is killed, which a real kill does not do.

## Scenarios

### Built-in scenarios

| Name | What happens |
|---|---|
| `idle-wave` | 6,000 sandboxes reach the idle timeout within 10 s, during 70 returns a second |
| `fleet-roll` | 125 hosts with over 6,000 VMs are drained at once, during 70 returns a second |
| `fleet-roll-congested` | `fleet-roll` with nothing checkpointed beforehand and 2 GB/s into the store. The idle evictions of the other hosts need more than that by themselves, so the wave lasts almost an hour and the hosts fill up. |
| `idle-wave-full`, `fleet-roll-full` | The first two with incompressible 12.9 GB snapshots and no checkpoints. An upload that takes about 20 s alone takes almost an hour, because all share 25 GB/s. |
| `heartbeat-partition` | 300 serving hosts are cut off from the coordinators for 90 s |
| `heartbeat-partition-one-way` | 150 hosts cannot send, and 150 cannot receive |
| `heartbeat-partition-store` | The 300 hosts lose the object store too. A request for a page that a VM has yet to load blocks until the store returns. |
| `heartbeat-partition-store-eager` | The same with eager restores, so that no request blocks |
| `heartbeat-partition-past-lease` | The partition lasts 150 s. The VMs freeze, and return without a rollback. |
| `heartbeat-partition-past-lost-timeout` | It lasts 11 minutes. Only the users who ask for a rollback get one. |
| `heartbeat-partition-dead-hosts` | 30 of the 300 hosts lose power for good |
| `host-faults` | 300 hosts at a time are paused, killed, without the store, cut in each direction, slow and flapping, during 70 returns a second |
| `hosts-return-empty` | 300 hosts are drained, erased and off for 30 s, and return together during 70 returns a second |
| `coordinator-faults` | The leader is killed at the peak of 6,000 evictions. Then all replicas restart, after a kill and after a power loss. |
| `replica-race` | Stale evictions, resumes and collections of 2,000 sessions reach different replicas, with lost responses, late duplicates and four leader failures |
| `rolling-upgrade` | With 20,000 small sandboxes active, the leader and 100 hosts get the next release and go back. Then every replica is upgraded, and every host, 300 at a time. No request may fail. |
| `zone-loss` | A third of the hosts become slow, lose power together with a replica, and return with their disks after 4 minutes. Their users accept each rollback. |
| `zone-loss-confirmed` | The same, with `confirm-lost` as soon as it is accepted |
| `combined` | An idle wave, a fleet roll, a partition and a race at once |

`workloads/design-limit.toml` is `fleet-roll` at ten times the size: 8,000 hosts, 2,000,000 sessions and a
wave of 60,000. `.ci/scenarios` runs each built-in scenario to its end, at its reduced size. `.ci/fleet` runs `fleet-roll`,
`heartbeat-partition` and `replica-race` at their full size, with every check but the bounds on times and on missed cold resumes.

By default restores are lazy and use the hosts' caches. Hosts take background checkpoints unless the file disables
them. A tenth of the idle sessions have never been resumed. In `idle-wave` and `fleet-roll` those have had one work
period, and a quarter of all sessions have a changing working set; elsewhere they have no recorded access. The
scenarios without a wave have at most 20 returns a second. The long ones also have fewer guest requests
than one in 6 s; their files say so.

### A run

1. **Preload.** The real engine uploads one snapshot for each of a session's earlier work periods, with the
   prediction that a host would have made. Real commands make the sessions idle, and the replicas start from disks
   that hold that state.
2. **Warm-up.** For one `idle_timeout`, each active session is resumed, read and written at the time of its last
   request. It then has dirty pages, and times out when the schedule says. Only the reads of working sets take
   time. Each host has then cached the templates of its VMs, and no others.
3. **Load and timeline**, for `duration`. `--seed` is added to the file's `seed`. The load then stops,
   so a run that continues for one `idle_timeout` ends with a wave of its own.
4. **Settling.** Each session that is unsettled when the load and the faults end must settle within a
   tighter form of the published bound.
5. **Audit and leaks.** A sample of the sessions is compared in full. One that the audit finds unsettled
   must settle within the same bound, counted from then. Every retired VM must then be gone
   within 30 s, and every unreferenced object within one `sweep_interval` and `max_late_delay` more.
6. **Expectations.** The measurements are compared with `[simulation.expect]`.

The simulator injects every fault kind of the timeline into hosts and coordinators. The store can be
the target of `kill` and `pause`, which are both an outage. `duration` is at most 2 hours, and `cluster.host_count` at most 10,000. A fault without
`duration` must stop a coordinator, or stop, pause or partition a host; that host's sessions may then settle without their VMs.
A run fails with `nothing_verified` if it verified no answer, with `nothing_watched` if `undisturbed_hosts` ends without a VM, and with `fault_not_injected` if a `lost_responses` lost none.

### Settling check

The limit is 30 s, plus `host_lost_timeout` if a host never returns or its disk is erased, plus the largest of:

- the pending uploads divided by the store's upload bandwidth;
- the pending restores and read-backs divided by its download bandwidth;
- the pending bytes of the busiest host divided by the tightest limit of a host or a connection, plus all
  bytes that the store has received meanwhile divided by its upload bandwidth.

Pending bytes are the uncompressed ones of the sessions that are unsettled at the start. Received bytes
count only up to the size of the captures, so repeated PUTs cannot extend the limit without end.

Each session also has a limit that later work does not extend: the one above without the store's uploads. Its clock
stops only while the session has an upload, its host has PUTs in flight and reaches the store, and either one of them is
its own or its turn is not overdue. It no longer stops once the session has ended, with or without success, more than two PUTs for each
object of `precopy_rounds + 2` full uploads.

### The `[simulation]` table

**`expect`** entries can have a `known_max` above `max`, which marks an expected failure. A value between the two passes,
and the run's measurements then include `NAME_exceeds_max` with the value of `max`. A `known_min` below `min` does the same,
with `NAME_below_min`. All other checks still apply.

**`upgrade`** gives the leader and `canary_count` hosts a simulated next release, which differs only in its rules version, and undoes that after
`canary_duration`. It then upgrades each replica, and drains and upgrades the hosts. The run fails with `upgrade_unfinished` unless the rules switch within `duration`.

**`undisturbed_hosts`** watches every VM that serves on those hosts at `at`. The run fails when a guest
request or a resume of its session fails, when the VM is frozen or destroyed, or when the session's state
or epoch changes. A session is not watched once a client has sent an evict for that epoch, or its host has
reported it idle. A guest request with the token of an earlier epoch must be refused.

One failure is allowed: that of a request whose VM is blocked on one of the request's own pages, while a
fault of the timeline keeps its host from the store. Once that fault has ended, the run reads the same
ranges again and requires a correct answer.

**A race** repeats a round on each of its sessions: overwrite the data and evict through one replica;
then, up to 1.5 s later, repeat the eviction through a second replica and resume through the third,
while the previous snapshot is being collected.

| Measurement | Meaning |
|---|---|
| `initial_active_sessions` | After the warm-up |
| `peak_evicting_sessions`, `peak_resuming_sessions`, `peak_unreachable_sessions`, `peak_dead_sessions`, `peak_suspect_hosts`, `peak_expired_hosts`, `peak_lost_hosts` | The largest of the samples, which are 1 s apart |
| `peak_uploads_in_flight`, `upload_p50_seconds`, `upload_max_seconds` | An upload lasts from its capture until it is stored or stopped |
| `wave_seconds` | From the start of the last wave or drain until its last eviction ended |
| `wave_evictions`, `wave_eviction_p99_seconds` | The evictions that began during that wave, each from its commit until the session left `evicting` |
| `upload_max_before_wave_seconds` | The longest upload that ended before that start |
| `uploaded_gigabytes`, `downloaded_gigabytes` | The store's traffic, at full size |
| `resumes`, `resume_p50_seconds`, `resume_p99_seconds` | From a user's return to the first verified answer. A miss counts as `request_timeout`, a lower bound. |
| `CLASSs`, `missed_CLASSs`, `CLASS_p50_seconds`, and likewise `p90`, `p99` and `max` | The count, misses and percentiles of one class of latency, such as `cold_resume_p99_seconds`. The classes are below. |
| `activation_p50_seconds`, `activation_p99_seconds` | The restore phase of a resume, from its commit to that of the activation |
| `missed_resumes`, `missed_requests` | Failed, or not answered within `request_timeout` |
| `returns_during_upload`, `rollbacks`, `verified_answers`, `leader_changes` | Counts |
| `host_fault_p99_seconds`, `outage_recovery_seconds` | The highest p99 in an interval of a host fault, and the highest recovery time of an outage |
| `moved_restores` | Restores that the leader moved |
| `rejected_stale_evictions`, `rejected_stale_collections` | The races' evictions that got `stale_epoch`, and collections whose approval was refused |
| `undisturbed_vms`, `undisturbed_requests` | The VMs still watched at the end, and the requests that succeeded |
| `blocked_requests`, `earlier_epoch_refusals` | The requests to watched VMs that failed on a missing page, and those that were refused for their token |

| Class | First answer of |
|---|---|
| `cold_resume`, `peer_resume`, `cached_resume` | An idle session with a stable working set: on another host from the store and from a peer, and on its previous one |
| `changing_resume`*, `changing_peer_resume`*, `changing_cached_resume`* | The same with a changing working set |
| `first_resume`* | An idle session that was never resumed |
| `upload_return`, `draining_host_return` | A VM that was uploading for an eviction, and one that a drain had yet to evict |
| `other_resume` | A session that was unreachable, dead, already resuming or in need of a rollback |
| `running_vm` | A VM that kept running |
| `first_minute`* | Not an answer: the total time of the additional reads in the first minute after a return |

\* Coarse pages would understate these, so only a run with fine or real pages has their percentiles.

### Finding slow resumes

A run prints two tables, which `--json` has as `fault_intervals` and `tail_causes`, and `--report` shows too.

**Intervals.** Each row has the stable cold resumes that were open during a part of a fault. A host fault has up to three
parts: its first 10 s, its rest, and the 10 s after it. A fault of replicas or the store, and lost responses, are *outages*.
A resume that was open during an outage counts only there. *Recovery* is the longest time that one took beyond the leader's
failure, or beyond the end of any other outage. A miss counts as `request_timeout`, unless the resume was already open when an
earlier fault of hosts began.

**Causes.** The slowest 1% of each class of return are grouped by their longest phase. Each row names its slowest session,
for `--timeline --session`.

| Phase | Lasts until |
|---|---|
| `request` | The commit that assigns a VM or, without a new VM, the binding. It includes retries, elections and waiting for a drain. |
| `abandoned_hosts` | The assignment to the host that completed the restore |
| `restore` | The commit of the activation |
| `reply` | The client has its binding |
| `answer` | The first correct answer |

### Reduced size

`--reduced` divides these by `simulation.reduced.divisor`, rounding up: the numbers of hosts, sessions and
random clients, the counts of waves and races, the host ranges of drains and faults, the store's two total
bandwidths and the coordinators' `max_requests`. Each host then has about the load and the share of the store that
it has at full size. The request rates of the store's prefixes are not divided.

The bounds of `[simulation.expect]` are divided too, except times and `leader_changes`; a `min` is rounded down and a
`max` up. An entry of `[simulation.reduced.expect]` replaces the divided one, for a measurement that varies more in
a small fleet.

### Detailed size

`--detailed` reduces the fleet in the same way, by `simulation.detailed.divisor` or else to at most 32 hosts, and
uses fine pages. It is the size that is calibrated against real processes,
and it also runs the files of `workloads/resume`. Only `[simulation.detailed.expect]` bounds its times.

If a file has a `[simulation.detailed]` table, each full-size run is followed by a detailed one with the same seed.
Its violations fail the run, also with `--timeline`, which omits its events, and its measurements appear with the prefix `detailed_`.

### Results and bounds

Benchmarks has the figures of the waves and of the failures. Each
file bounds its latencies and misses at those figures plus a margin for the spread between seeds, so a regression fails
the run. A bound that the system does not meet has a `known_max`; Benchmarks lists those. Where the p99 can be a miss, the file bounds `missed_cold_resumes`
instead.

Wall time and peak memory of one run of an earlier build, b30cb25, on a busy virtual machine with 32 vCPUs. They were not measured again.

| Scenario | Minutes | GiB |
|---|---|---|
| `fleet-roll`, with its detailed run | 15 | 6.2 |
| `idle-wave`, with its detailed run | 13 | 5.8 |
| `idle-wave-full`, `fleet-roll-full` | 12 | 5.7, 5.0 |
| `fleet-roll-congested` | 21 | 8.3 |
| `heartbeat-partition`, `replica-race` | 9, 10 | 5.5, 5.0 |

### Scaling

With `bytes_per_page`, a simulated page of a few bytes stands for that many. The bytes pass through the real engine,
whose size settings are scaled alike, and every answer is verified. Each resource is charged the full size.

| | Fine pages: 128 KiB or less | Coarse pages |
|---|---|---|
| Simulated page, frame and pack | 16 bytes; 4 pages; the real 8 MiB | 8 bytes; 1 page; 1 GiB |
| Working set | The real number of runs and range requests | Whole pages, in the real number of range requests |
| Page fault | One real request | One page, which stands for many faults |
| Background read | One real request | Up to 8 pages and 128 MiB on one connection, with the latency of each real request |
| Upload of a pack, and an eager read | One real request | The share of up to 16 connections, with one latency for each round |
| Compression and decompression | One core | Half of the host's cores |
| Writes of a work period | 8 runs on each device | 1 run on each device |

The store and the host's link are charged the size divided by the class's `compression_ratio`, and share their
bandwidth equally among connections. The installs of one VM share `host.install_rate`, and the pages of VMs' disks
share `host.disk_bandwidth`.

The model has these errors:

- A coarse working set has at least one page, and the last write adds one. A page is installed only when all of its
  ranges have arrived. That adds about 10 ms to a cold resume at 8 MiB, and 50 ms at 32 MiB. A cached resume takes up to 110 ms longer.
- A fine run is one page in one pack, where a real one can span several. Real pages therefore fault more often.
- Only compression and decompression use a host's cores, and they do not slow down installs or guests. Agents and
  coordinators use no other CPU time, so a scenario says nothing about the coordinator's throughput.
- Manifests and pack indexes are charged their scaled size. The engine's memory budgets do not limit a host, and the
  cache's disk takes almost no time. A partition from the store fails a transfer at its end.
- With coarse pages, stalls apply per simulated request, and the other requests that it stands for wait in a queue
  for their prefix, where real ones get 503 and retry.
- With coarse pages, a background read is as long as 16 real ones, so the bulk window adapts that much more slowly.
  The read-back of a pack takes one slot of the window and up to 16 connections, so it slows page faults more than a real one.
- Every preloaded session last ran on the first host, without a cache there. That host takes a resume whenever it has a free slot.
- The sessions of a class start in one of 256 states. With fine pages, those that the load never uses have no data.

`crates/testing/sim/tests/fleet_scaling.rs` compares fine with real pages, and coarse with fine ones.

## Chaos

### A round

1. 32 clients send random operations to 16 sessions of Zipf popularity, and replace those that die:
   writes, reads, evictions, checkpoints, resumes, rollbacks, deletes and drains, also with old epochs
   and tokens. An operator migrates a session every 300 ms, and with an odd seed drains migrate too. Meanwhile faults start and end. They overlap, and many outlast the cluster's timeouts:
   `suspect_timeout` 1 s, `idle_timeout` 2 s, `lease_duration` 3 s and `host_lost_timeout` 6 s.
2. All faults end, and every session must settle.
3. Every session that is not dead is resumed, and all of its memory and disk are compared.
4. Every session is deleted, and nothing of it may remain.

Each round has new sessions and empties the logs, so the runner's memory, the VMs' files and the stored snapshots
do not grow with the duration. The history file does, and so do the tombstones of the deleted sessions.

### Faults

An *agent* is a host's agent process; its VMs survive it. A *host* fault also kills the VMs.

At most one replica has an erased or rolled-back directory until it has caught up, and at most one host
is lost in a round. A fault on a node waits until the previous fault on that node has ended.

Every connection between nodes, and from the clients, passes a TCP proxy on loopback. A partition from
A to B blocks A's requests to B, and A's replies to the requests of B, which still arrive. Blocked bytes
are delivered when the partition ends, or are dropped while the connection stays silent, or close
their connection at once. The proxies of a stopped node refuse connections.

### Checks

| Rule | Fails when |
|---|---|
| `history` | What the clients saw breaks P1 to P5, or a session could not be compared in full. This is the checker of `sandplane check`. |
| `needless_loss` | A session is reported with `rollback_required`, as dead or as rolled back, although its VM was not killed and its host was not silent. A host can have been silent if, for half of the timeout in question, its agent was paused, not listening or cut off from a coordinator. Time in which two coordinators were down does not count, and faults of the coordinators alone explain nothing. |
| `node_not_ready`, `not_settled` | At the settling bound, a node is not ready, or a session is neither idle, nor dead, nor active with a guest that answers, or lacks a VM that was not killed. |
| `not_deleted`, `vm_leaked`, `object_leaked` | 40 s after the comparison, a session is not deleted, or a VM's process, files or capacity, or a session's object remains. |
| `node_exited`, `node_panicked`, `node_not_stopped` | A node exits by itself, logs a panic, or still runs 30 s after a signal to end it. |
| `nothing_verified` | A round verified no answer. |

The settling bound is 30 s, plus the sessions' bytes divided by the store's bandwidth, plus
`host_lost_timeout` in a round in which a host or its directory was lost.

A killed process loses no unsynced write, and the clocks are never changed. The simulator covers both.

## Workloads

### `bench`

| Flag | Meaning |
|---|---|
| `--workload FILE` | The workload file, at most 1 MiB |
| `--seed N` | Replaces the file's `seed` |
| `--duration DURATION` | Replaces the file's `duration`, and omits the timeline entries that would end later |
| `--program FILE` | Another release's executable. It runs the coordinators and hosts and uploads the templates; the load and the store stay the same. |
| `--history FILE` | Writes the history |
| `--json` | Prints the report as one line of JSON |
| `--dry-run` | Only validates the file, and prints its parsed values |
| `--export-session DIR` | Only writes the first session's own data as raw files: `DIR/before/{memory,disk}`, and `DIR/after/` with one period's writes |
| `--cluster`, `--coordinators` | Uses a running cluster. With `--coordinators`, templates need the S3 settings. |
| `--limit-host-links` | Puts a proxy with `host.network_bandwidth` and `host.round_trip_time` in front of each host of the started cluster. It carries peer reads and guest requests, but not the host's traffic with the store. |
| `--host-urls URLS`, `--metrics-token-file FILE` | With `--coordinators`: the hosts whose metrics are reported |
| `--store-admin-token-file FILE` | With `--coordinators`: `--s3-endpoint` is a `sandplane store`, whose traffic is reported and whose profile the file replaces |

Without a named cluster, `bench` starts one from the file's `cluster`, `host.max_vms`, `host.cache_size`
and `store`, and removes it afterwards. Its files are in `$TMPDIR` or, if that is not set, in whichever of
`/dev/shm` and `/tmp` has more free space. On one disk, the store, the Raft logs and every host wait for each
other's write-back. The store's `upload_bandwidth` and `download_bandwidth` apply only during the measurement,
and not to the setup and the audit.

The exit code is 1 if an answer is wrong, a promise is broken, no answer was verified or the run fails. A miss alone does not change
it. A run that fails or is interrupted prints the latencies so far, marked `INCOMPLETE`.

### The report

Latency runs from the scheduled time to the answer, and includes retries. The time to compute expected
digests is excluded. A failed operation is a miss and ranks above every latency; a percentile that falls
on one is `miss`, or `null` in JSON.

| Kind | Measures |
|---|---|
| `cold_resume` | Resume and first answer of an idle session with a stable working set, that waited for the store or was missed |
| `peer_resume` | The same, if its host reports that a peer supplied the data |
| `same_host_resume` | The same, on its previous host and without a page fault that missed the cache |
| `changing_cold_resume`, `changing_peer_resume`, `changing_same_host_resume` | The same three, in a class whose `working_set.change_share` is above 0 |
| `first_resume` | An idle session that was never resumed before, on any host |
| `return_during_upload` | Resume and first answer on the VM of an eviction in progress |
| `draining_host_return` | A return to a session whose VM a drain had yet to evict |
| `KIND.bind`, `KIND.answer` | The parts of an answered return of those kinds: until the binding is returned, and the guest's first answer with its page faults |
| `other_resume` | The session was unreachable, dead, already resuming or in need of a rollback |
| `all_resumes` | All returns of the kinds above, except `return_during_upload` |
| `background_return` | Any first answer of a class with `is_background` |
| `running_vm` | First answer on a VM that kept running |
| `late_start` | How late a period began, if the session's previous period had not ended. Its first answer includes this, in `.bind`. |
| `request` | A later request, with all of its reads and writes |
| `first_minute_reads` | Total time of the additional reads after a return |
| `evict_to_idle`, `timeout_to_idle` | From an evict request, or an idle wave's timeout, until `idle`. Polling adds up to 10%. |
| `checkpoint` | A checkpoint |
| `create`, `setup_evict_to_idle` | Operations of the setup |

A return has the kind of the state in which it found its session, also if it is a miss. Unless the
response settles that, the load reads the session's history after the
answer; if that fails, it uses the state that the schedule implies. Each timeline entry has its completion
time and the percentiles of the operations that were scheduled until then. The report also has failed
attempts by cause, and these totals of the measurement:

| Part | Contents | Needs |
|---|---|---|
| `store` | Bytes and requests | The local store, or `--store-admin-token-file` |
| `RESTORE PHASE` | Count and mean of each of the hosts' restore metrics, faults from the cache and from the store among them | A cluster that `bench` started, or `--host-urls` |
| `for each restore` | The hosts' bytes, store requests and CPU time, divided by the number of restores; CPU time also by the bytes installed. They include uploads and guest requests. | The same |
| `CPU seconds`, peak memory, `machine` | By kind of process; of the agents; cores, kernel and medium | A cluster that `bench` started |

The totals omit nodes that were killed during the measurement, and `ended_vms` omits VMs that are still alive.

### Histories

A history is JSON lines: `{"sandplane_history":2}`, an `invoke` and a `complete` step for each
request to a session, and `{"sandplane_history_end":true}`, which version 1 lacks. An outcome is a response, `refused` (nothing was applied) or `unknown` (it may be
applied, even later). Written data is stored as the key that generates it, and read data as its SHA-256.
A history contains no token. `sandplane check` exits with 1 if it finds a violation, verifies no answer, misses the last line or cannot read the
file, and reports the first violation of each session.

| Promise | Rule | Observation |
|---|---|---|
| P1 | `saved_write_lost` | A rollback lost a write from before a completed checkpoint or a clean `idle` |
| P1 | `snapshot_regressed` | `saved_snapshot` went back, or is null after a checkpoint |
| P2 | `unrequested_deletion` | A session is deleted or gone without a delete |
| P3 | `epoch_regressed` | `epoch` or `rollback_count` decreased |
| P3 | `conflicting_binding` | One epoch has two hosts, or `binding` contradicts `state` |
| P3 | `stale_epoch_accepted`, `stale_token_accepted` | A request succeeded with an epoch or token that was known to be old when it was sent |
| P3 | `duplicate_sequence` | Two writes got the same `write_sequence` |
| P3 | `answer_after_delete` | A guest answered a request sent after a delete's 204 |
| P4 | `idle_without_snapshot` | |
| P4 | `needless_death`, `snapshot_corrupt` | A session with a saved snapshot is shown or refused as dead |
| P4 | `dead_revived` | For any `dead_reason` but `host_lost`, `snapshot_corrupt` and `vm_unsavable` |
| P4 | `not_settled` | The audit could not resume the session and compare all of it |
| P5 | `acknowledged_write_lost` | `write_sequence` decreased without a rollback |
| P5 | `unrequested_rollback` | `rollback_count` rose without `allow_rollback`, or after that request had succeeded without a rollback |
| P5 | `unexplained_write` | `write_sequence` counts a write that was refused, repeated or never sent |
| P5 | `idle_timeout_reverted` | The idle timeout has a value that an acknowledged update replaced |
| P5 | `content_mismatch` | A read or digest differs from the model |

## Local store

### S3 operations

Requests use path-style URLs and are signed with the store's one static key, for any region.

| Operation | Notes |
|---|---|
| PutObject | Up to 5 GiB. The object appears atomically after its bytes have passed the link, and the reply follows the fsync of file and directory. `If-None-Match` and `If-Match` are atomic. The signed payload hash and `Content-MD5` are verified. |
| GetObject, HeadObject | `If-Match`, `If-None-Match`, and one byte range for GET. |
| ListObjectsV2 | Prefix, delimiter, `start-after`; pages of up to 1,000 entries. |
| DeleteObject, DeleteObjects | Durable before the reply; up to 1,000 keys, with an error for each key that fails. |
| CreateBucket, HeadBucket, GetBucketLocation | Not affected by the profile. Creating an existing bucket succeeds. |

Other operations, multipart uploads and conditional deletes among them, get 501. Content types, user metadata and
`x-amz-checksum-*` headers are ignored. An ETag is not an MD5 digest. A key is up to 1,024 bytes of
UTF-8 without ASCII control characters.

### Data directory

```text
buckets-v1/BUCKET/KEY   one file per object, with its raw bytes
incoming/               uploads in progress, removed at start
```

`KEY` is percent-encoded, so `a/b.pack` is the file `a%2Fb.pack`. A name over 240 bytes continues in
subdirectories. `sandplane_local_store::get_object_path` computes the path. Changing or removing a file
takes effect at once, which is how tests corrupt an object; an added file appears after a restart.
The store locks the directory, and holds all keys in memory.
