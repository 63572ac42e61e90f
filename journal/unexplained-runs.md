# Runs that failed, never ended or were not explained

A model that wrote none of the code listed them from this journal and from the benchmarks. No hang was found. Two causes remain inferred.

## Runs that never ended

**`workloads/design-limit.toml`** was stopped after 45 minutes, at over 30 GiB. It is slow. Seed 0 ends and passes at smaller sizes (`simulation.reduced.divisor`),
and its cost is proportional to the size. The machine was busy.

| Divisor | Hosts | Simulated, s | Events, millions | CPU, s | GiB |
|---|---|---|---|---|---|
| 200 | 40 | 521 | 3.5 | 28 | 0.33 |
| 100 | 80 | 555 | 6.9 | 59 | 0.61 |
| 50 | 160 | 526 | 12.8 | 111 | 1.18 |
| 1, extrapolated | 8,000 | | 640 | 5,600 | 57 |

So the full size needs about 90 minutes, and the run was stopped halfway. It was not repeated, for lack of memory.

**`fleet-roll-congested`, seeds 17106 to 17109,** were stopped after 23 minutes, where a run took 24. Seed 17106 later ended after 21 minutes.
The other three end and pass at the reduced size. At the full size they were not run again.

**The missing run of `heartbeat-partition-dead-hosts`** left no output. All ten seeds of the later sweep ended.

**A 5-minute `wave.toml`** was stopped after 460 s. That it was slow is inferred: the [full run](earlier-benchmarks.md#one-machine) of a later, faster build
needed 128 s beyond its load for the setup and the audit, which gives 428 s. That full run ended. It needs 75 GiB of `tmpfs`, and was not repeated.

## The tail of eager restores

`heartbeat-partition-store-eager` has a cold p99 of 41 to 47 s, at a p50 of 10 s. These restores are slow, because of the model. A host that has not cached a template
reads all 3.5 GiB of it. With coarse pages an eager restore reads one pack at a time, and a template's pack is charged as the consecutive requests of one connection.
A real host uses 16 connections. In reduced seed 0 the slowest restore was the only one on its host.

| Reduced seed 0, 75 restores | Median, s | The two slowest, s |
|---|---|---|
| The file as it is | 10.5 | 40.5, 41.6 |
| With twice the bandwidth of a connection | 10.2 | 31.5, 32.4 |
| With one template, which every host has | 10.4 | 11.4, 11.4 |

Wrong guesses: the engine's stall timeout of 30 s, and four restores that share a disk. Both fit 41.6 s.

## Findings that were not replayed

| Finding | Result |
|---|---|
| An agent logged a [missing parent manifest](scale.md#open) in a partition | `an_upload_that_outlasts_a_delete_in_a_partition_leaves_no_object` produces that failure from the suspected order. Only a deleted session's upload fails, and nothing leaks. The original history is gone. |
| `cached_data_leaked` in 1 of 3,000 seeds, [fixed by a guess](host-streams.md) | With a random replica for each query, a dead replica delays one purge by 10 s, and 12 purges by 32 s. `a_dead_replica_delays_at_most_one_cache_purge` fails with that choice, and passes with the rotation. |
| A `needless_loss` of the [short fault test](security.md#wrong-s3-credentials) | Its cause remains inferred. Besides the probe, the [errors of the leases and of the runner](leases.md#chaos-under-cpu-load) gave that result under such a load. Those have tests. |
| `node_exited`, [fixed by reading](leases.md#chaos-under-cpu-load) | Still has no test. The fix changes only which failure an already failed round reports. |
