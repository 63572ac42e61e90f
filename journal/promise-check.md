# Promise check on separate machines

**Problem.** The simulator and the process tests were written with the code that they check, and run on
one machine. They cannot drop a real page cache, step a real clock or cut a real network, and all but
the simulator shorten the timeouts. A model that wrote none of the product made this check.

## The promises, and what checks each

`sandplane check` sees only one session's requests and responses. Read critically, it accepts a cluster
that freezes every VM at the first missed heartbeat, that sets `rollback_required` or `vm_exited` on an
unsaved session without any loss, or that takes `settle_timeout` to settle. It also has no rule for a
refusal. So the run has clients of its own, in Python, that share no code with the product.

| Source | Promise | Checked by |
|---|---|---|
| P1 | A rollback keeps every write before a checkpoint or a clean `idle` | History; probes |
| P1, P4 | Every saved snapshot is complete in the store, also after its power loss | `fleet verify`; the audit's full comparison |
| P2 | No VM is destroyed while it serves or uploads | Only by its effects: no failed guest request, lost write, `vm_exited` or `vm_missing` on a healthy host |
| P3 | Old epochs and tokens are refused; epochs never fall | History |
| P3, R10 | A host stops answering before its lease is expired, whatever its wall clock does; a replaced VM never answers again | Probes, which can still reach the host |
| P4 | Every session settles within the bound | Monitor, with `pending_bytes` taken as 0 |
| P4 | No `rollback_required` or `dead` without a real loss or an expired lease | Monitor, against the list of faults |
| P5 | No acknowledged write is lost without a requested rollback; a 4xx applies nothing | History; probes |
| R9 | A 90 s partition freezes, rebinds and rolls back nothing. A resume on a suspect host returns the existing binding. | Probes; monitor; hosts' logs |
| API | Guests keep serving while the coordinators or the store are down | Probes |
| API | A host that returns after its lease has lost nothing | Probes |
| API | `confirm-lost` is refused for a live host, and ends the wait for a dead one | Its exit code; monitor |
| API | A session is evicted after five idle minutes, and not earlier | Unused probes |
| R13 | Three replicas recover from a power loss by themselves; an empty one catches up | History; monitor; no epoch alarm |
| Targets | A leader's failure fails no request and stalls for at most 1 s | Latency of `get` in the histories |

## Method

23 separate virtual machines: 3 coordinators and 18 hosts with one core and 4 GiB each, the store with
2 cores, and the clients with 6. Round trips take 1 to 2 ms or more, and the processors' speeds can differ by
a factor of 2. Stand-in VMs, a release build, and the default timeouts. The store has the reference
latencies and 200 MB/s for uploads. Two hosts are destroyed early, which leaves 16.

These run together for 800 s:

| Client | Load |
|---|---|
| `bench --coordinators`, open loop | 300 sessions of 48 MiB in two classes, one of which accepts rollbacks; 3 templates; Zipf return bursts, an eviction wave and a drain. All are audited. |
| `bench --coordinators`, random operations | 96 sessions at a time, Zipf 1.0 |
| Probes | 4 sessions on each host. Three read and write a counter 4 times a second and resume every 2 s: one is never saved, one checkpoints and waits for its host, one rolls back as soon as it may and keeps polling its old binding. The fourth is written once. |
| Monitor | Lists all sessions and hosts about twice a second, which limits the precision of its times |

## Runs

| Run | Commit | Random load | Requests | Verified answers | Probe reads | Broken promises | Other failures |
|---|---|---|---|---|---|---|---|
| 1 | a3c3044 | 48 clients | 398,897 | 63,611 | 155,987 | 0 | 1, 2 |
| 2 | a3c3044 | 64 clients, short pauses | 338,425 | 145,542 | 134,314 | 0 | 1, 3 |
| 3 | 48e2df1 | as in run 2 | 327,708 | 141,135 | 155,616 | 0 | none |
| 4 | b6213ce | as in run 2 | 342,363 | 146,444 | 147,310 | 0 | none |

Run 3 followed the changes under [Failures](#failures), and run 4 the last fix of the product.

Every run had the same faults. The table has the worst figure of all runs. *Settled* is
the time from the end of the fault until the last affected session was settled; its bound is 30 s.

| At | Fault | Seen | Settled |
|---|---|---|---|
| 0 s | A host is destroyed and never confirmed | It was `lost` at 676 to 691 s, because each election restarted its timer. Saved sessions became `idle` with `rollback_required`, and the others `dead`. | 601.4 s after the last election; bound 630 s |
| 10 s | Power loss of a host, restarted after 8 s | The new agent reported the exits at once, with the same outcomes | 1.0 s |
| 27 s | The leader is paused for 15 s | No `get` failed. No answer for 0.72 s; the slowest call took 1.02 s. | 0.3 s |
| 52 s | The leader is killed, and restarted after 6 s | No `get` failed. No answer for 0.72 s; the slowest call took 0.76 s. | 0.2 s |
| 67 s | Power loss of all three coordinators, for 7 s | No answer for 8.5 s. No guest request to a binding failed, and no epoch or snapshot went back. | 2.0 s |
| 89 s | A coordinator is destroyed, and replaced with an empty disk 53 s later | It was the leader in runs 1, 2 and 4. No `get` failed. No answer for 0.80 s; the slowest call took 1.02 s. | 1.2 s |
| 163 s | Power loss of the store, for 12 s | `fleet verify` then read 362 to 404 snapshots, about 700 MB, under load, and found no damage | 3.0 s |
| 179 s | A host is destroyed, and confirmed lost 20 s later | The confirmation of a live host was refused | 0.2 s |
| 209 s | Wall clocks of coordinators and hosts step to ±10 min, to ∓1 day and back, over 30 s; neighbours step in opposite directions | No election, expiry or idle eviction. At one day the store refused their requests, so transfers waited. | 3.0 s |
| 275 s | 6 of 16 hosts are cut off from the coordinators for 90 s | They were `suspect` and never expired or froze. In each run, all of the probes' 927 or more resumes returned the first binding, and none of their 14,514 or more guest requests failed. | 1.6 s |
| 401 s | 3 hosts are cut off for 150 s, and their clocks step by ±10 min meanwhile | The last answer came at 117.9 to 120.0 s, about 3 s before the expiry. Waiting sessions continued without loss. No binding from before a rollback answered. | 1.9 s |
| 567 s (582 s in run 1) | 3 hosts receive nothing from the coordinators for 140 s | The same; the last answer came at 117.5 to 120.7 s | 1.9 s |

The longest stall of a client's `get` at a leader's failure was 1.02 s, which misses the target of 1 s. The
cluster was answering again by 0.8 s. The time matches the client's wait of 1 s before it also asks the
next coordinator.

The faults cost availability, as they should: in run 1, 11% of the open-loop load's later requests were
misses, and `rollback_required` and `session_dead` were the most frequent causes. A resume that was
placed on a host as it was cut off took 10.4 s, about `suspect_timeout`.

## Failures

| | Seen | Cause | Change |
|---|---|---|---|
| 1 | The final `fleet verify` exited with 1, with `host_unchecked` for both destroyed hosts | It skipped only a `lost` host without VMs. A VM's record stays until its host reports the destruction, so after any permanent loss the command failed for ever. | It skips every `lost` host. `confirming_a_lost_host_settles_its_sessions` now runs it. |
| 2 | 96% of the random load's requests were `get`, and only 4,528 of its answers were verified | The load leaves a session unused for about `idle_timeout`. At 5 minutes that soon held for every session. Its checks passed, but showed little. | From run 2 on, the file's `idle_timeout` is 500 ms while the cluster keeps 5 minutes, with 64 clients and a timeout of 3 s. The check requires 20,000 verified answers. `docs/testing.md#the-workload-file` warns of it. |
| 3 | Healthy coordinators logged `snapshot object is corrupt` at error level, 8 times | A collector read the manifest of a snapshot that had just been replaced and collected. It skipped that pass correctly; only the message was false. | The engine warns that the object is damaged or was collected. A host logs an error when a restore fails on corruption. |

The simulator runs neither `fleet verify` nor a check of log levels, so it could not have found 1 or 3.
`fleet verify` printed the same false message in run 1, which a later commit had already removed.

Two figures of the check itself were wrong, and changed no verdict. It counted three `get` calls as failed
that the load had cancelled after 100 ms. It also charged 326 s to the 90 s partition for a session of
the destroyed host, which later resumed on one of the six.

## Two runs on one machine

`sandplane chaos --duration 30m` has short timeouts, and adds the faults that the runs above lack: erased
and rolled-back disks, partitions of the leader, paused agents and VMs, and a slow or failing store. Both
runs shared a busy 32-core machine.

| Seed | Code | Rounds | Faults | Requests | Verified answers | Unverified | Rollbacks | Longest settling | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Before b6213ce | 54 | 1,098 | 353,243 | 68,373 | 223 | 371 | 6.9 s | 0 |
| 2 | b6213ce | 54 | 1,119 | 332,131 | 62,556 | 144 | 382 | 7.0 s | 0 |

`sandplane check` passed both histories. So did a separate script, which checks epochs, bindings,
requested rollbacks, `write_sequence` and answers after a delete, but not contents. Seed 1 did not find
the bug that b6213ce fixes; the simulator did.

## Runs with lazy restores, caches and background checkpoints

These are `sandplane chaos` runs of a release build of 37502b7, on a shared 32-core machine. Its VMs have
3 MiB, which is below `precopy_min_bytes`, so no run covers pre-copy.

| Seed | Faults | Conditions | Rounds passed | Faults injected | Verified answers | Result |
|---|---|---|---|---|---|---|
| 1469829974 | all | Load average up to about 135, with other processes at nice -5 | 6 | 122 | 4,400 | **`needless_loss`** |
| 1469829974 | all | Load average 65 to 135; repeated to log the faults | 21 | 413 | 25,609 | passed |
| 77 | `kill_coordinator`, `kill_store`, `kill_vm` | tmpfs | 17 | 366 | 27,520 | passed |
| 85 | The same | tmpfs, nice 5 | 4 | 89 | | **`needless_loss`** |
| 88 | The same | tmpfs, nice 8 | 6 | 121 | 5,740 | passed |
| 814 | The same | tmpfs, nice 14 | 1 | 49 | | **`node_exited`** |
| 814, on 878f1b1 | The same | tmpfs, nice 14; debug build | 4 | 90 | 1,717 | passed |

`sandplane check` found no violation in the histories of the first two runs.

In the first run, a follower was down for 0.4 s. The leader then granted no lease for 3 s, and the leases
of all four hosts expired. Nothing was changed for this failure, and the second run does not cancel it.

- The probable cause is CPU starvation. With a lease of 3 s, a heartbeat times out after 500 ms. In seed 85,
  heartbeats kept timing out for 4 s after the killed replica had restarted. That run used tmpfs, which
  rules out the first guess, a stalled `fdatasync`. A regression since 878f1b1 is not excluded.
- Seed 814 failed within about a second of seed 85, with the same heartbeat timeouts, and reported a
  SIGKILL of the store. The runner probably hid the real failure: a round that fails between its own
  SIGKILL and the wait for that process is reported as `node_exited`.

A review of the tests found that the client's hedge delay of 400 ms had these effects:

| Effect | Change |
|---|---|
| `fleet drain`, `undrain` and `roll` could be refused as stale because of their own first request. With the coordinators stopped for 0.6 s, 1 of 16 drains and undrains failed. | The CLI reads the host again. 40 of 40 succeeded. |
| A refusal after a hedge has exit code 3, where two tests expected 1. | Those commands use one coordinator. |
| A hedged resume can be counted twice, or not at all if the second request answers first. | The dashboard test sends one request. The resume percentiles can still omit slow resumes. |

## Not checked on separate machines

- P2 directly: no client can see an upload or a destroy. The simulator checks it.
- A host's power loss killed its processes and dropped unsynced writes, but kept the kernel's boot id.
- Clock rate errors, a rolled-back disk, a partition among the coordinators, a quorum loss longer than
  the lease, a host that returns after `host_lost_timeout`, and a restore from a backup.
- Congestion and size: the sandboxes were small, and the store's link was never the limit.
- Leaked objects.

A later run of c3b4194, `chaos --seed 20270108 --duration 17m`, had raised priority on the same busy machine. It
passed, with 48,948 verified answers, 85 unverified ones and at most 7.0 s of settling. That is consistent with CPU
starvation as the cause of the failure above, and does not prove it.

[Leases](leases.md) has the causes and fixes of `needless_loss` and `node_exited`, and reproduces the first.

## Check of damaged objects, quorum loss and deletes

A model that wrote none of the product checked the fixes that followed release 0dd6cdd, with a Python client
and checker that are not in this repository.

| | Source | Promise |
|---|---|---|
| P1 | guarantees.md | A rollback keeps every write before a checkpoint or a clean `idle`, and every saved snapshot is complete |
| P2 | guarantees.md | No VM is destroyed while it serves or uploads. Checked only by its effects, under P4 and P5. |
| P3 | guarantees.md | An old binding never answers after a newer one, and an old epoch is refused |
| P4 | guarantees.md | Sessions settle and evictions end. Each `unreachable`, `rollback_required` and `dead` follows a fault of a host or of the session's objects. |
| P5 | guarantees.md | A read returns the last acknowledged write, unless a rollback was requested |
| A1, A2 | api.md | A 4xx applies nothing. Epochs, rollback counts and generations never decrease. |
| L1 | guarantees.md | Latency far below the lease freezes no VM |
| S1 | api.md | A session without a VM whose verified snapshot is damaged is `dead` |
| S2 | uploads.md | A VM rewrites the pages that it holds after reported damage, and its eviction ends |
| S3 | restore.md | Putting the object back unblocks reads and revives the session |
| I1 to I3 | api.md | Drain, undrain and `idle-timeout` are idempotent, and a drain ends, also after an empty disk |
| B1 | uploads.md | Writes without requests are checkpointed within four intervals |
| D1, D2 | security.md | A deleted session never answers. Its metadata and files are removed, within 60 s of a host's return. |
| G1, G2 | qemu.md, e2b.md | Synced files and `envs` survive reboots, agent restarts and interrupted uploads. `reboot_count` is exact. |

**Method.** A run starts up to 13 loopback clusters of real processes on 8 cores, and starts faults for 150 s. The
machine's load average was 65 to 190 on 32 cores. Each write has unique bytes, and the checker orders the recorded
writes by `write_sequence` between rollbacks. The seed selects faults and requests, but does not fix their timing.

| Clusters | Faults |
|---|---|
| Hosts; two clients for each session, and a lease of 8 s | Kills of VMs, agents and hosts; pauses; partitions; empty disks; duplicate drains |
| Replicas; no reported loss is accepted | Kills, pauses, partitions and empty disks; quorum loss for up to 17 s with a surviving leader; 1.2 s of latency on host links, and up to 0.7 s between replicas |
| Corrupt reads | A flipped bit in every ranged GET of one host, all hosts or the leader |
| Damage | Packs, manifests and templates flipped, zeroed, truncated or removed, then put back. Sessions are idle, unsaved, partly or fully loaded. Saves, agent restarts and VM kills race with the report. |
| Deletes and background writes | A host that is down during the delete; a crash after 36 s without requests; duplicate idle timeouts |
| QEMU, lazy and eager | Reboots, panics, power-offs, agent kills and interrupted uploads, racing with saves |

| Commit | Seed | Requests | Faults | Violations | Note |
|---|---|---|---|---|---|
| 0dd6cdd | 1 | 32,283 | 213 | 152 | Two shorter runs. All 13 clusters fail. |
| 63744db | 2 | 55,469 | 457 | 13 | 100 s; the first run with unsaved sessions |
| 63744db | 3 | 66,792 | 512 | 15 | The first with a resume from the cache after a report |
| 2b1ed70 | 4 | 77,183 | 705 | 19 | The first with QEMU |
| d4d5af7 | 4 | 72,926 | 633 | 0 | After 3456ba2 and the change of S1 below |
| a433b26 | 6 | 74,582 | 665 | 2 | With reports during an upload |
| 2212aca | 6 | 81,489 | 785 | 0 | |
| c27d898 | 7 | 78,294 | 728 | 0 | |

No read returned wrong bytes on any commit. To show that those rules can fail, a passing record was falsified in
seven ways, and the checker rejected each.

**Findings.** In each, `fleet verify` had reported a damaged template. An eviction then destroyed a VM that held
every page and recorded an `intact` snapshot, which could not be restored.

| Case | Cause | Fix |
|---|---|---|
| The session had no snapshot yet | Damage was recorded only on a saved snapshot | 3456ba2 |
| The session was idle at the report, and resumed from a host's cache | `fleet verify` left it to the resume, which read nothing from the store | 3456ba2 |
| A rewrite was already uploading | It had verified the template at its start, and omitted equal pages | 2212aca |

The first run, whose sessions all had a snapshot, found none of these. Each was predicted from the code, and then
added as a case.

**Limits that remain.**

- An idle session of a reported template stays `idle` until a restore fails. S1 counted that as a violation, 3 of
  seed 4's 19. The API's documentation now says so, and the check resumes such a session first.
- A leader with corrupt reads declared an intact idle session `dead` in 11 of 11 verifications. It stays so until a
  resume or `fleet verify`. The checker accepts that, and requires all of its data afterwards.

**Not checked:** full disks, old disks, power loss, clock faults, default timeouts, full-size sandboxes, damaged
objects under QEMU, and the E2B adapter's options, batch names and `pause` ordering.

## Check of the rebuilt resume and control paths

A model that wrote none of that code ran its own Python clients and checker against a loopback cluster of 3
coordinators and 4 hosts. Ten sandboxes of 48 MiB, half of them from a template, and a stream of short sessions got
writes, reads, digests, evictions, checkpoints, pinned and unpinned resumes, deletes and late duplicates for 120 s.
Leases took 8 s, `--deleted-retention` was 2 s, downloads had 40 MB/s, and every third seed had `--max-requests 12`.

Faults overlapped: kills, pauses, two-way and one-way partitions, refused connections, empty and old disks, killed
VMs, corrupt reads, drains, and a store that was killed, paused, slow or failing. At the end every host was erased
and every page read again.

| Promise | Rule |
|---|---|
| P1 | A rollback keeps every write before a checkpoint or a clean `idle`. Empty hosts restore every page. |
| P2, P4 | Each reported loss follows a fault of that session's host. All sessions settle, and no VM remains. |
| P3 | Epochs never fall, each has one binding, and an older one neither answers nor evicts nor deletes. |
| P5 | Each page is that of the latest write at its `write_sequence`. A 4xx write never appears. |
| R25 | A returned binding answers, unless an eviction, a delete or a fault of its host or the quorum intervened. |
| R7 | A deleted id never answers and is never created, also after its record is removed. |

| Commit | Runs | Requests | Faults | Violations |
|---|---|---|---|---|
| f4bcddd | 7 | 99,748 | 405 | 0 |
| 5688a94 | 3 | 58,225 | 189 | 1 |
| 2ffd36f | 4 | 70,886 | 264 | 0 |

**The violation.** A delete was applied and answered 404: its replica lagged for longer than the retention, and then
found no record. That cannot happen at the default of 12 h. Since 2ffd36f the answer is 503.

**Two answers that are now documented.** A guest request through a coordinator can get a 4xx after its resume woke the
session. And after a host returns with an empty disk, a resume returns the old binding, which answers `not_serving`,
until the old lease expires; 3d6628c does the same.

**The checker can fail.** Each run falsifies its record in eight ways. A binary with `r25_answers_before_host_applies`,
`r7_ignores_tombstone` and `r8_compaction_drops_unread_pages` broke the rules R25, R7 and P5 in one run. The checker was
also wrong three times, and was corrected: it took an id that was never created for a deleted one, expected a loss
within 25 s although each election restarts the timers, and blamed the previous host for a VM that no client had seen.

**Not checked:** QEMU, power loss, clocks, full disks, default timeouts, Raft snapshots, restores from a backup, and
displaced waiters. P2 is seen only by its effects.

## Recovery, forks and caches after release e5be025f

A model that wrote none of the product listed the promises of the manual, and wrote [`run_families.py`](../tests/cases/history/README.md#families-of-forks-under-recoveries)
for them. Each run had eight clients, three hosts with stand-in VMs, and one overloaded machine. Each ran once. The runs with peers or pins used builds of their branches.

| Faults | Seeds | Injected | Full reads | Result |
|---|---|---|---|---|
| `replay` | 1, 7 | 15, 10 | 2,144, 2,964 | No loss and no consent. Seed 1 reported an accepted old bucket, because the checker took `no_quorum` for the end of a recovery. |
| `witnesses` | 5 | 13 | 2,716 | Pass |
| The same, without pauses | 2 | 16 | 142 | `not_settled`: recoveries followed each other within the delay of rollbacks for 240 s. The audit passed. |
| Interrupted recoveries | 12 | 5 | 2,393 | Pass. One was erased 0.2 s after it had told the agents to exit, so 40 consents were needed; the manual now says so. |
| Nodes killed in a recovery; a given-up host returns | 13 | 8 | 2,319 | Pass |
| `collection` | 3 | 13 | 1,435 | Pass |
| Pins, with 2,293 damages of packs | 9, 11 | 13, 20 | 1,211, 4,205 | Pass |
| Peers, `caches` | 10 | 22 | 3,070 | No loss. One `needless_consent` was the checker's error: the VM's host had crashed before the first read. |
| Peers, recoveries, 1,718 damages | 14 | 13 | 4,379 | Pass |
| Peers and pins: recoveries with 1,252 damages; `caches` | 15, 16 | 10, 13 | 2,974, 2,722 | Pass |
| Control: packs are removed | 6 | | | `session_lost`, as required |

Three more runs ended in the harness, which copied a store that had not stopped yet. With `max_unsaved_age` at 6 s, six crashes of a host under a session
and its two forks, three of them after a recovery, lost at most 4.1 s of writes.

Of three former replicas that continued after a recovery, one can keep running without a quorum once the others have exited.

## Pins, peers, migration, tenants and automatic rollbacks

A model that wrote none of the product added the promises of these features to the [history checks](../tests/cases/history/README.md). Each run took 100 to 200 s on one
overloaded machine with stand-in VMs, and ran once. No run found a loss or a wrong answer.

| Check | Faults | Seeds | Verified reads | Also |
|---|---|---|---|---|
| `run_load.py` | `mixed`; `single`; `mixed` with migrating drains | 501, 502, 507 | 2,936, 2,324, 2,076 | |
| | `migration_hosts`, `migrations`, `damage_migrations` | 504 to 506 | 4,421, 2,858, 4,656 | 336 migrations |
| `run_families.py` | `restarts`, with 15 slots | 1 | 990 | |
| | `pins` | 2 | 2,404 | 1,028 damaged packs |
| | Recoveries | 3 | 2,779 | 2,536 migrations |
| | `caches`, with peers | 4 | 3,102 | 316 damaged files |
| | `rollbacks`; recoveries without a witness; both with migrations | 5 to 7 | 3,908, 1,911, 1,846 | 35 automatic rollbacks, 2,664 migrations |
| | Tenants: `replay`; replica and host faults; drains and recoveries | 8 to 10 | 1,696, 1,523, 1,729 | 1,229 refusals for a quota, 4,496 of a revoked key |

Seeds 1 to 4 ran before guests' responses had `Sandplane-Rollback-Count`, and failed only the rule that requires it. Seeds 1 to 3, 502 and 504 to 506 used builds of the features' branches.
On an unfinished build every migration stalled, and their repetition kept an unused session `active` for 19 s, with an idle timeout of 5 s (seed 503).

The cases, without the two of a starved cluster, ran once on 90c3368c. Of 555, one failed, because it expected the refusal of a template's rebuild.
Six sweeps of 400 new `swarm` seeds had [one failure](bugs/swarm-seeds-after-the-archive.md#open).

Not checked: Linux guests in a migration, a scrub after 6 hours, priority classes, the bound of `max_unsaved_age` during migrations, and separate machines.

[The final audit](final-audit.md) covers all of these but the scrub and separate machines.
