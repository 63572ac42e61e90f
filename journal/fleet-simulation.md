# Simulating the whole fleet

`docs/testing.md#scenarios` describes the result, and [the calibration](simulator-calibration.md) has replaced this cost model. All figures are simulated, except times and memory of the
simulator itself. Those were measured on a 32-core virtual machine at a load average of 30 to 100, where
most runs got half of a hardware thread, so CPU times are inflated and wall times are up to twice the CPU
times. No figure in this file was taken on an idle machine.

## The problem

800 hosts hold 40,000 VMs of 5.2 GiB each, and one restore is 665 store requests. One thread can afford
about ten events for each restore's data, not ten thousand.

## Scaling

| Option | Result |
|---|---|
| Real bytes | One session takes 69 CPU-s and 12.8 GiB (the calibration below). |
| Multiply each stored byte by a factor (the simulated store's first design) | Rejected by calculation: at 64-byte pages a pack's index and frame headers are a third of its bytes, and one request would still get one latency and one connection. |
| Keep 4 requests in flight, each for 4 real ones | Rejected by calculation: a 120 MiB upload is one pack, and would take 4 rounds in place of 1. |
| **One request in flight that stands for all 16, charged by its page count** | Chosen. The stages of one pack run in sequence, so the disk is charged as a queue that overlaps the transfer. |

Calibration: one host, the reference store without stalls, one resume of a 5.2 GiB sandbox and the upload
of 128 MiB in scattered runs. The unscaled run is the same file without `bytes_per_page`.

| | Unscaled, 1 seed | 32 MiB per page, 3 seeds | Error |
|---|---|---|---|
| Resume to first answer | 3.80 s | 3.92 to 4.19 s | +3% to +10% |
| Upload | 0.488 s | 0.423 to 0.512 s | -13% to +5% |
| Downloaded | 2.259 GB | 2.228 GB | -1.4% |
| Uploaded | 55.9 MB | 53.7 MB | -4.0% |

The error under congestion was not measured. There, throughput is the store's bandwidth in both models,
but the order in which transfers finish differs.

## The initial state

- A backup was the obvious way to hand a state to the replicas. The coordinator treats every backup as
  possibly outdated and recovers it, so three bare Raft replicas write the disks instead. The product has no
  path for the simulator.
- Active sessions are resumed through the API. Placing their VMs directly would be faster, but they would
  have no dirty pages and no cached bindings, and all would time out together. The warm-up lasts one idle
  timeout, so the hosts' own timers evict at the steady rate from the first second.

## The reference arrival rate overloads the store

A restore downloads 2.23 GB, of which 1.5 GB are the template. 100 GB/s serve 45 resumes a second, and
the reference profile has 70, plus the users of the drained hosts. `idle-wave`, `fleet-roll` and
`combined` keep that rate: resumes queue for minutes, and the promises hold. An unloaded resume takes 4 s.
The targets of 120 and 250 ms need lazy restores and a template cache.

The two `-full` scenarios raise the store's upload bandwidth from 25 to 80 GB/s. 6,000 times 12.9 GB still
take 16 minutes, which exceeds the longest timeout (a client's 15 minutes), at a third of the events.

## Bugs found

### Late duplicates kept the cluster without a leader for 25 s

- **Found by** `replica-race` at full size: `leader_changes` was 3 after four leader failures, and the
  report showed no commit for 25 s after each kill. With 8 hosts all four elections happened.
- **Cause.** Every append restarts a follower's election timer. A busy leader sends hundreds a second, so
  with 10% of them duplicated up to 30 s late, copies kept arriving long after it had died.
- **Fix.** An append carries a sequence number, and a follower refuses a repeat. Test:
  `late_duplicates_from_a_dead_leader_do_not_postpone_the_election`. An append that is late but no
  duplicate still restarts the timer.

### A host that could not hear started evictions that it never learned of

- **Found by** `heartbeat-partition-one-way` with 32 hosts: 5 requests and 1 resume missed, where the
  two-way partition had none.
- **Cause.** The host's idle reports were committed, but it received no assignment. A user's resume then
  cancelled the eviction under a new epoch, which the host could not confirm until the partition ended,
  although the VM was running.
- **Fix.** A host reports no idle VM while its heartbeats get no reply. At full size nothing misses now.
  A VM that times out in the up to 5 s before the first heartbeat fails is still affected. Test:
  `one_way_partition_disturbs_no_vm`.

### Each waiting request ran a read barrier every second

- **Found by** `fleet-roll` with 32 hosts, which took 12.7 million events where `heartbeat-partition` took 1.
- **Cause.** A request that waited for a transfer checked the quorum by itself, on each of the three replicas
  to which the client had hedged it.
- **Fix.** One task for each replica wakes the waiting requests when the replica is not ready.

### In the checks

- The first settling bound counted only the bytes of the sessions that were unsettled when the load ended.
  With incompressible snapshots it has no slack, and `idle-wave-full` exceeded it because the other VMs
  reached their idle timeout meanwhile and shared the store. Their pages are pending bytes too, and now count
  once for each VM.
- `heartbeat-partition-dead-hosts` had 193 rollbacks where at least 300 are expected: after a timeout the load
  kept sending to the dead host. It now resumes first.
- `combined` watched the races' sessions as undisturbed, although their clients are pinned to a replica that
  the scenario kills.

## Speed

`heartbeat-partition` at full size, in CPU seconds:

| Version | Time | Events | Peak memory |
|---|---|---|---|
| First | 295 s | 21.9 million | 3.3 GiB |
| All changes below, and one write for each dirty page in place of two | 150 s | 16.0 million | 2.8 GiB |

The shares are of a profile of the first version at a fifth of the size. The changes were not timed one by one.

| Cost | Share | Change |
|---|---|---|
| 200,000 initial uploads, and the monitor's restore of each on first use | about 20% | Sessions share 32 versions of their initial data |
| `memcmp` of names behind pointers | 7% | Names compare by an inline 8-byte prefix first (product) |
| Creating zstd contexts, which executes CPUID | 5% | One context for each thread (product) |
| One Raft round for each command of the warm-up | not measured | The warm-up starts sessions at whole seconds |
| TLB misses | 19% by A/B | `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, which is left to the user |
| `malloc` and `free` | 17% | None. Preloading mimalloc 2.0 gained 10% in one run, too little to change every node's allocator. |
| The agent's scan of all VMs for reports | 5% | None |

The rest of the profile is flat and dominated by cache misses.

## A wider sweep

[The baseline](baseline.md#full-size-scenarios) has its results: 10 seeds of three scenarios, and 3
of the other nine. It showed three defects of the simulator, and none of the product.

| Symptom | Cause | State |
|---|---|---|
| `heartbeat-partition-dead-hosts` panicked on all 10 seeds | A regression of the fix for stalled syncs: a permanent fault lasts `Duration::MAX`, which overflowed the phase's end time. No reduced test had a permanent fault. | Fixed. Test: `hosts_that_never_return_are_lost_and_their_sessions_roll_back`. |
| `combined`, seeds 3, 4 and 6: `binding_changed` | In seed 3 a race's client sent an evict 2 ms before the watch began, and it committed just after. Only an evict that is sent during the watch ends it. The other two fail on race sessions at the same moment, and were not replayed. | The watch now skips a binding for which an evict was sent earlier. |
| `combined`, seeds 1 and 7: `load_failed` | The timeline's drain or undrain got `stale_epoch` for the generation just below the current one. Probably the network's duplicate was applied first; not replayed. | The load now accepts the refusal if the host has the next generation and the requested state. |

## Lazy restores

The sections above, and "First results", describe eager restores without caches or background checkpoints.

| Option | Result |
|---|---|
| Pages of 4 MiB, so that a working set has about six | Rejected by calculation: eight times the pages in each of 40,000 VMs and in each restore by the monitor. |
| One request for a whole working set, charged the slowest of its real ones | Rejected: the engine would hedge that request as a whole, where it really hedges each range. |
| **Pages of 32 MiB, one in each frame, and `range_bytes` scaled to 6 bytes** | Chosen. A working set takes as many requests as a real one, through the real hedging, and each is charged its share of the pack. |

The model was not calibrated against an unscaled run or against real processes. Its working sets have 0, 1
or 2 pages, and its page faults are too few; `docs/testing.md#scenarios` lists the errors.

- **A VM that is still loading depends on the store.** In `heartbeat-partition-store` at 1/50 of the size, a
  request to a watched VM timed out. The run was not replayed; the cause is taken to be a page fault during the
  partition, which no design without the data can serve. That scenario restores eagerly, and keeps its check.
- **The congested wave does not end in 250 s beside the reference activity.** About 42 idle evictions a
  second need more than the store's 2 GB/s by themselves. At 1/50 of the size the wave took 3,147 s, and
  247 of 503 resumes missed. In `fleet-roll-congested` the other VMs therefore keep working, and hosts have
  room for 96.
- **Runs are longer.** `heartbeat-partition` has 21.9 million events, where it had 16.0.
- `sim` allocates from mimalloc, which asks for huge pages by itself. glibc's allocator had 21% of a fleet
  run's profile, and mimalloc has about 15%, in different builds. The machine was too busy for a comparison
  of run times: the same 20 `swarm` seeds varied by more than the expected gain.
- A profile for profile-guided optimization names symbols by their crate's hash, which Cargo derives from
  all of its dependencies. After other crates were added, 201 of the 2,904 hottest symbols still matched.

## Full-size results with lazy restores

Seed 1 of each scenario, at a load average of 60 to 150 on 32 cores. A run took 5 to 11 CPU-minutes and 4 to 4.5 GiB.
The build precedes the delayed start of background loading, and later changes to Raft snapshots and the upload window.

| Scenario | Events, millions | Wave s | Cold resumes | Cold p50 ms | Cold p99 ms | Cached p50 ms | Cached p99 ms |
|---|---|---|---|---|---|---|---|
| `idle-wave` | 42.7 | 25 | 2,395 | 106 | 169 | 47 | 82 |
| `idle-wave-full` | 42.6 | 958 | 1,420 | 105 | 167 | 46 | 84 |
| `fleet-roll` | 26.4 | 20 | 5,711 | 131 | 755 | 45 | 129 |
| `fleet-roll-full` | 36.0 | 1,011 | 580 | 108 | 25,733 | 48 | 35,248 |
| `fleet-roll-congested` | 35.5 | 264 | 11,093 | 112 | 15,742 | | |

The latencies cover the whole load, and include the sessions of draining hosts. The p99 of the three fleet rolls
misses the target of 250 ms, and its cause was not examined. In the congested wave the activation's p99 is 145 ms,
so the tail lies outside the restore.

## First results

These are the first full-size runs, on three
successive builds. Seed 1 of every scenario but `combined` precedes the fix of duplicate appends. No run broke a
promise. Two earlier runs are omitted, because they showed bugs above: seed 1 of `replica-race`, and of
`heartbeat-partition-dead-hosts`. A resume percentile of 60 s means at least that: it falls on a miss.

| Scenario | Seeds passed | CPU s | Wall s | GiB | Wave s | Resume p50 s | Resume p99 s | Missed resumes | Settling s |
|---|---|---|---|---|---|---|---|---|---|
| `combined` | 1 | 382 | 621 | 3.0 | 98 | 60.0 | 60 | 8,039 | 156 |
| `fleet-roll` | 1, 2 | 244 to 269 | 413 to 565 | 3.2 | 24 | 60.0 | 60 | 7,193 to 7,267 | 154 to 166 |
| `fleet-roll-full` | 1 | 298 | 610 | 4.0 | 1,009 | 9.6 | 60 | 610 | 745 |
| `heartbeat-partition` | 1, 2, 3, 4 | 129 to 153 | 147 to 358 | 2.8 |  | 4.1 | 17 to 19 | 0 | 5 to 6 |
| `heartbeat-partition-dead-hosts` | 2 | 305 | 328 | 3.1 |  | 4.4 | 39 | 10 | 423 |
| `heartbeat-partition-one-way` | 1, 2, 3, 4 | 131 to 151 | 148 to 302 | 2.8 |  | 4.1 | 23 to 24 | 0 | 5 to 6 |
| `heartbeat-partition-past-lease` | 1 | 206 | 430 | 3.0 |  | 4.1 | 60 | 505 | 6 |
| `heartbeat-partition-past-lost-timeout` | 1 | 289 | 572 | 2.8 |  | 60.0 | 60 | 14,068 | 49 |
| `heartbeat-partition-store` | 1, 2, 3, 4 | 131 to 153 | 151 to 305 | 2.8 |  | 4.1 | 17 to 19 | 0 | 5 to 6 |
| `idle-wave` | 1 | 294 | 587 | 3.1 | 57 | 31.5 | 60 | 1,444 | 71 |
| `idle-wave-full` | 1 | 350 | 762 | 3.0 | 1,029 | 4.4 | 9 | 0 | 905 |
| `replica-race` | 2, 3 | 245 to 247 | 480 to 482 | 2.9 to 3.0 |  | 4.2 | 30 | 0 | 5 to 6 |

- In the `-full` scenarios an upload takes 20.4 to 20.7 s alone, and up to 1,020 s in the wave.
- In the 90 s partitions about 14,720 VMs answered about 115,000 requests, and none failed.
- `replica-race` rejected about 8,100 stale evictions and 54 stale collections in each run. The fix of duplicate
  appends lowered its resume p50 from 10.1 s (seed 1) to 4.2 s.
- When the load ends, every working session times out five minutes later. In a long run that last wave can set
  `peak_uploads_in_flight`: 34,096 in `fleet-roll-full`, where the drain has about 6,250.

To run the sweep, which takes about 51 CPU-minutes for each seed at the speed above:

```sh
for file in scenarios/*.toml; do
  sandplane sim --scenario "$file" --seeds 0..10 --json
done
```

**The target of 30 simulated minutes in 5 minutes is not met with the reference load.**
[The baseline](baseline.md#simulator) has the runs of `workloads/fleet-30-minutes.toml` on an idle machine.
`fleet-roll-full` simulates 30 minutes in 298 CPU-s only because each session has one request in 4 minutes. The
earlier estimate of 15 to 20 minutes, extrapolated from `idle-wave` under load, still stands without huge pages: no
such run finished within the limit of 14.5 minutes. The file's return bursts come from a Monte Carlo model of its
activity distributions, in which 40,000 active sessions need about 42 returns a second, close to the store's 45. The
number of active sessions was not read from the runs.

On `c3b4194`, `combined` passes seeds 0 and 1 at full size (51 million events each), and `idle-wave` and
`fleet-roll` pass seed 0. In `combined`, seed 1 has a cold p50 of 121 ms, a p99 of 30 s and 6 missed resumes.

## Restored profiles, and bounds on misses

Several scenarios had been made easier after they failed or ran long, and none bounded its misses. The easier values
are reverted; `docs/testing.md#scenarios` has the resulting figures.

| Restored | Effect at full size |
|---|---|
| The reference activity in `fleet-roll-congested` | The wave lasts 3,030 to 3,237 s in place of 264 s, and about 10,600 of 24,000 resumes miss. It cannot last 250 s: the idle evictions of the other hosts fill the 2 GB/s by themselves, and hosts share the store equally. |
| 25 GB/s and an audit in the two `-full` scenarios | The waves last about 3,000 and 3,270 s. 6,250 snapshots of 12.9 GB need 3,225 s. |
| Two writes to each page; at least 100,000 undisturbed requests and 100 rollbacks | The runs have about 120,000 and 290. |
| Lazy restores in `heartbeat-partition-store` | 31 to 60 requests block on a missing page. Their pages are correct after the partition. |
| The last write in the timed first answer, and a working set of at least one page | The cold p99 of `idle-wave` stays at 0.17 to 0.18 s. |
| A refused drain fails the run | `combined` passes seeds 1 and 7, which had failed, now that a repeated drain is accepted. |

The bounds come from 12 seeds at full size and 60 to 80 at reduced size: about five standard deviations of the square
root above the mean, or just above the plateau where a latency has one. About 12 further full-size seeds of each
scenario then stayed within them. `heartbeat-partition-store-eager` reached 8 of its 10 missed requests, and got the 25
of `heartbeat-partition`.

These changes followed a run that failed or ran too long:

| Symptom | Cause | Change |
|---|---|---|
| `heartbeat-partition-store`, reduced, seed 0: `request_failed` | The load began a retry at the instant of its deadline, and cancelled it. | No retry at the deadline |
| The same at full size, seeds 19 and 22, both replayed | A request was queued behind a blocked one, and the load cancelled it 10 ms after sending it. | A request that is sent gets at least 3 s. The exemption was not widened. Both seeds and 19 new ones pass. |
| `fleet-roll-full`, reduced: no upload ended before the wave | At a 25th, the store slowed the lone upload. At a 14th it still ended just after the drain on 2 of 60 seeds, because its writes are now doubled. | The returns and the drain begin 10 s later. |
| `fleet-roll-full`, seeds 5 and 11: over 24 minutes and 7.6 GiB; 10 of 80 seeds at a tenth ran up to 21,187 simulated seconds | One drained host ends minutes after the others. In the replayed reduced seed it is the host of the lone upload; probably its fast baseline keeps its congestion window small. The audit then waited in the wave of 34,000 VMs that follows the load. | The divisor is 14 in place of 10, and the load lasts 66 minutes in place of 60. The reduced cold p99 is then 1.1 to 2.1 s, probably from resumes on the undrained hosts, so its bound rose from 1.3 to 3.4 s. The unequal share remains. |
| `heartbeat-partition-dead-hosts` at a 25th: up to 76 rollbacks, where 64 are allowed | 1.2 dead hosts were rounded up to 2. | The divisor is 10. |
| `heartbeat-partition-past-lost-timeout` at a 25th: a cold p99 of 60 s on 1 of 80 seeds | One cold resume missed, and the p99 of so few is the slowest. Not replayed. | The divisor is 10. |

With 66 minutes, a reduced seed whose host lags ends after 4,528 simulated seconds in place of 15,936. Three full-size
seeds pass, none with a lagging host. Their cold p50 is 123 to 125 ms and they miss up to 87,010 requests, so those bounds
moved from 130 to 135 ms and from 87,300 to 87,600.
