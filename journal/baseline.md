# The baseline

Later versions are measured against commit `a3c3044483491bd308195898105cac5c51c25b7e`, tag
`baseline`. It restores eagerly, and has no host cache, background checkpoints or hedged requests.
All figures are from stand-in processes.

To repeat the runs, build the tag with `cargo build --release -p sandplane` and use the workload files
of the commit that added this page. The tag's `reference.toml` has `duration = "3m"` instead of the
measured 2 minutes, and the tag has no `return-during-upload.toml`.

The machine was a VM that ran nothing else, on a shared physical host: 32 AMD EPYC cores, 125 GiB,
Linux 6.18.44, ext4 on virtio. Two 4 GiB `dd` writes gave 381 MB/s (the first, buffered) and 1.8 GB/s
(the second, with fsync), so the disk's rate is not well known. Seeds 2 and 3 of the fully written
sandbox and the saturated workload together waited 45 s and 88 s for physical CPUs; every other run
waited under 2 s.

## Raw numbers

Latencies are samples / p50 / p90 / maximum, in ms. The reported p99 equals the maximum below 100
samples. CPU seconds are from `ps` once a second and include setup and audit; they undercount VMs,
which exit between samples. No run had a miss, an unverified answer or a violation.

| `reference.toml` | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `cold_resume` | 13 / 5286 / 6077 / 6402 | 12 / 5635 / 6431 / 6834 | 11 / 5816 / 6284 / 6437 |
| `first_resume` | 3 / 5058 / 5587 / 5587 | 3 / 4825 / 4919 / 4919 | 3 / 5196 / 5535 / 5535 |
| `return_during_upload` | none | none | 1 / 35 / 35 / 35 |
| `request` | 43 / 667 / 1600 / 2531 | 44 / 786 / 1835 / 3968 | 36 / 699 / 2627 / 4722 |
| `first_minute_reads` | 14 / 143 / 205 / 211 | 14 / 128 / 304 / 312 | 12 / 114 / 166 / 173 |
| `evict_to_idle` | 14 / 1868 / 2517 / 3042 | 14 / 1634 / 3683 / 5944 | 11 / 1406 / 2340 / 3231 |
| `checkpoint` | 1 / 1920 / 1920 / 1920 | none | none |
| `create` | 3 / 11119 / 11120 / 11120 | 3 / 3717 / 3762 / 3762 | 3 / 4054 / 4595 / 4595 |
| `setup_evict_to_idle` | 3 / 2853 / 2888 / 2888 | 3 / 2589 / 2605 / 2605 | 3 / 2854 / 2884 / 2884 |
| Bytes written to guests | 4,792,406,016 | 6,991,110,144 | 6,447,792,128 |
| Bytes uploaded / PUTs | 954,190,092 / 295 | 1,424,382,008 / 429 | 1,357,256,769 / 407 |
| Bytes downloaded / GETs | 39,203,361,659 / 14,756 | 37,681,756,108 / 14,642 | 34,289,416,384 / 12,579 |
| Agents' peak resident MiB | 369, 266, 251 | 263, 273, 317 | 311, 287, 252 |
| CPU s: agents, VMs, store, coordinators, generator | 169, 110, 86, 4, 46 | 173, 79, 80, 4, 47 | 165, 70, 73, 4, 46 |
| Verified answers | 36,790 | 52,765 | 48,768 |

| `full-sandbox.toml` | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `setup_evict_to_idle`, ms | 22,101 | 21,684 | 21,194 |
| `first_resume`, ms | 15,833 | 16,673 | 15,226 |
| Bytes downloaded / GETs | 12,890,685,095 / 1,540 | 12,890,685,095 / 1,540 | 12,890,685,227 / 1,543 |
| Agents' peak resident MiB | 323, 373 | 306, 345 | 346, 373 |
| CPU s: agents, VMs, store, generator | 71, 25, 50, 19 | 73, 26, 46, 20 | 63, 22, 39, 18 |

| `return-during-upload.toml` | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `return_during_upload` | 29 / 27.6 / 32.9 / 35.4 | 24 / 26.9 / 29.7 / 30.7 | 25 / 26.3 / 30.6 / 33.3 |
| `running_vm` | 28 / 22.0 / 25.7 / 28.4 | 33 / 21.5 / 24.8 / 28.1 | 33 / 20.6 / 22.3 / 24.7 |
| `timeout_to_idle` | 3 / 686 / 731 / 731 | 3 / 699 / 745 / 745 | 3 / 740 / 857 / 857 |

## Where the time goes

This is arithmetic on the store's counters and the engine's settings; no profile was taken. An upload
or restore has 16 requests in flight, and each pays the store's latency before it transfers at 85 MB/s.

| Operation | Transfer | Median request latency | Sum | Measured |
|---|---|---|---|---|
| Reference resume: 2.45 GB, about 930 GETs | 1.8 s | 930 / 16 × 26 ms = 1.5 s | 3.3 s | 5.3 to 5.8 s |
| Fully written resume: 12.89 GB, 1,540 GETs | 9.5 s | 2.5 s | 12.0 s | 15.2 to 16.7 s |
| Fully written eviction: 1,536 packs of 8 MiB | 9.5 s | 1,536 / 16 × 70 ms = 6.7 s | 16.2 s | 21.2 to 22.1 s |

The bytes of a resume are a run's downloads divided by its resumes, so they include the reads of
uploads. The unexplained 2 to 2.5 s of a reference resume contain the latency tail, the store's 1 s
stalls, decompression, and writing 5.2 GiB through the VM into its files.

The template is two thirds of the restored bytes, and `create`, which restores only the template, takes
3.7 to 4.6 s. The 11.1 s of seed 1 were the machine's first large writes after `dd`; the cause was not
established. A template cache alone would leave 1.7 GiB / 2.5 = 0.73 GB, or 0.58 s at 10 Gbit/s, so
250 ms needs a lazy restore too. The median working set is about 10 MB compressed, 0.4% of the download.

## A workload that measured its own queue

The first attempt at returns during an upload kept the reference sandbox and its writes, but shortened
the work period to 4 s, with a request every 250 ms and a wait of 300 ms. It wrote 11 to 12 GB in 48 s,
and the sessions fell behind their schedule in every run:

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `return_during_upload` | 16 / 28 / 8585 / 10191 | 14 / 25 / 2495 / 2881 | 17 / 2370 / 5402 / 5590 |
| `running_vm` | 14 / 23 / 9615 / 10334 | 16 / 32 / 2902 / 6137 | 11 / 4682 / 8351 / 8752 |
| `request` | 430 / 138 / 9194 / 10614 | 428 / 164 / 2560 / 6398 | 435 / 3333 / 6902 / 11588 |
| `timeout_to_idle` | 3 / 1284 / 14423 / 14423 | 3 / 3357 / 6237 / 6237 | 3 / 2834 / 14949 / 14949 |
| `same_host_resume` | none | none | 2 / 7044 / 7200 / 7200 |

Open-loop latency includes that backlog, so the difference between the first two rows says nothing. The
bottleneck was not identified; guest writes over captured pages, which are slow in the stand-in VM, are
a candidate. The committed workload writes 12 MiB a period to small sandboxes. The goal for a return
during an upload is therefore unconfirmed at the reference size, where there is one sample without a backlog.

## The published figures of the eager implementation

These stood in the manual until lazy restore replaced them.

### Stand-in processes

These figures are from a release build of the tag `baseline`, with [stand-in VMs](../docs/testing.md#the-stand-in-vm),
and say nothing about a hypervisor. The coordinators, hosts, throttled store and load generator
share one virtual machine: 32 AMD EPYC cores, 125 GiB of memory, Linux 6.18, and ext4 on a virtio
disk. They communicate over loopback, and only the store limits bandwidth.

Each workload ran three times, with `--seed 1`, `2` and `3`. A cell has the three values or their
range. **No run has enough samples for a p99**, so the tables give the maximum, and no run includes
a wave of thousands of evictions. No run had a miss, a wrong answer or a broken promise.
[Workloads](../workloads/README.md#the-report) defines each kind of latency.

| Measure | Goal | Measured | Result |
|---|---|---|---|
| Cold resume | p50 ≤ 120 ms | 5.3 to 5.8 s | Missed, 44 to 48 times |
| Cold resume | p99 ≤ 250 ms | Maximum 6.4 to 6.8 s | Missed, 26 to 27 times |
| First resume | p99 ≤ 1 s | Maximum 4.9 to 5.6 s | Missed, 5 to 6 times |
| Any resume | Under 10 s, none refused | Maximum 6.8 s; 16.7 s for the fully written sandbox | Met for the reference sandbox only |
| Stall in the first minute after a resume | p99 ≤ 1 s | All reads together take at most 0.31 s | Met |
| Return during an upload | p99 ≤ 10 ms above a running VM | Maximum 2.6 to 8.6 ms above | Met on small sandboxes |
| Idle timeout to `idle` | p99 ≤ 5 s, in a wave of 6,000 | Maximum 0.86 s, for 3 small sandboxes | Not measured at that size |
| Agent's memory with a fully written sandbox | Under 1 GiB | 373 MiB | Met |

#### Reference sandbox

```sh
sandplane bench --workload workloads/reference.toml --seed 1
```

Three sessions move between three hosts for 2 minutes. A sandbox has 2 GiB of memory (1.2 GiB
non-zero) and a 10 GiB disk (a 3.5 GiB template and 500 MiB of its own), and compresses 2.5 times. A
work period dirties a median of 80 MiB of memory and 40 MiB of disk. The store gives 85 MB/s per
connection, with a p50 / p99 latency of 26 / 90 ms for a GET and 70 / 140 ms for a PUT.

| Kind | Samples | p50, s | Maximum, s |
|---|---|---|---|
| `cold_resume` | 13, 12, 11 | 5.29, 5.63, 5.82 | 6.40, 6.83, 6.44 |
| `first_resume` | 3, 3, 3 | 5.06, 4.83, 5.20 | 5.59, 4.92, 5.54 |
| `first_minute_reads` | 14, 14, 12 | 0.14, 0.13, 0.11 | 0.21, 0.31, 0.17 |
| `evict_to_idle`, incremental | 14, 14, 11 | 1.87, 1.63, 1.41 | 3.04, 5.94, 3.23 |
| `setup_evict_to_idle`, 1.7 GiB dirty | 3, 3, 3 | 2.85, 2.59, 2.85 | 2.89, 2.60, 2.88 |
| `checkpoint` | 1, 0, 0 | 1.92 | 1.92 |
| `create`, from the template | 3, 3, 3 | 11.12, 3.72, 4.05 | 11.12, 3.76, 4.59 |

`evict_to_idle` and `checkpoint` start at the scheduled end of the work period. They include its last
request, which makes a third of the period's writes; a request takes 0.7 to 0.8 s at the median.

| Cost of a run | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Written to guests | 4.79 GB | 6.99 GB | 6.45 GB |
| Uploaded | 0.95 GB, 295 PUTs | 1.42 GB, 429 PUTs | 1.36 GB, 407 PUTs |
| Downloaded | 39.2 GB, 14,756 GETs | 37.7 GB, 14,642 GETs | 34.3 GB, 12,579 GETs |
| CPU time of the agents, with setup and audit | 169 s | 173 s | 165 s |
| Highest peak resident memory of an agent | 369 MiB | 317 MiB | 311 MiB |

**Roofline.** A restore uses 16 connections, so 2.45 GB take at least 2.45 GB / (16 × 85 MB/s) =
1.8 s, or 2.0 s on a 10 Gbit/s link. The measured median is about 3 times that. In 250 ms such a link
carries 312 MB, so no eager restore of this sandbox can meet the goal.

#### Fully written sandbox

```sh
sandplane bench --workload workloads/full-sandbox.toml --seed 1
```

One sandbox with 2 GiB + 10 GiB of random bytes is evicted, resumed on another host and compared in
full. The store also has a total limit of 1,250 MB/s, so the roofline is 12.89 GB / 1.25 GB/s = 10.3 s
in each direction. Each run has one sample.

| | Seed 1 | Seed 2 | Seed 3 | Ratio to the roofline |
|---|---|---|---|---|
| Eviction | 22.1 s | 21.7 s | 21.2 s | 2.1 |
| Resume and first answer | 15.8 s | 16.7 s | 15.2 s | 1.5 to 1.6 |
| GETs, for 12.89 GB | 1,540 | 1,540 | 1,543 | |
| CPU time of the agents | 71 s | 73 s | 63 s | |
| Peak resident memory of the two agents | 323, 373 MiB | 306, 345 MiB | 346, 373 MiB | |

#### Return during an upload

```sh
sandplane bench --workload workloads/return-during-upload.toml --seed 1
```

Three sandboxes of 256 MiB + 256 MiB use the reference store, and dirty 12 MiB in each work period.
The first answer is a digest of 24 MiB.

| Kind | Samples | p50, ms | Maximum, ms |
|---|---|---|---|
| `running_vm` | 28, 33, 33 | 22.0, 21.5, 20.6 | 28.4, 28.1, 24.7 |
| `return_during_upload` | 29, 24, 25 | 27.6, 26.9, 26.3 | 35.4, 30.7, 33.3 |
| `timeout_to_idle` | 3, 3, 3 | 686, 699, 740 | 731, 745, 857 |
| `create`, without a template | 3, 3, 3 | 14.2, 15.5, 15.8 | 14.2, 20.1, 16.3 |

A run uploads 304 to 309 MiB in 136 to 147 PUTs and downloads 118 to 129 MiB in 1,177 to 1,421 GETs.
All processes together use 31 to 32 s of CPU time, and an agent peaks at 264 MiB.

With reference sandboxes that each write about 80 MB/s, the sessions fall behind: requests queue for
up to 12 s, whether or not the VM was being evicted.

#### Demo

`sandplane demo` moves 3 sandboxes at once, each with 24 MiB of random data and no template, through
a store that accepts 100 MB/s. Over 3 runs (9 samples), an eviction takes 978 to 1,071 ms against a
roofline of 755 ms, and a resume, without a first answer, takes 218 to 240 ms.

### Simulator

#### Speed

**The simulator misses both speed goals:** `swarm` by 1 to 12%, and the full fleet by a factor of 2.7
with huge pages, or an extrapolated 3.8 without. These figures are from a plain `cargo build --release`
of commit `0840da0` (Rust 1.95), on a virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GiB
of memory, and Linux 6.18 with transparent huge pages in `madvise` mode.

| Measure | Goal | Measured | Result |
|---|---|---|---|
| `swarm` seeds of 60 simulated seconds, per minute on one core | ≥ 300 | 264 to 297 | Missed |
| 30 minutes of the full fleet | ≤ 5 minutes | 13.3 minutes with huge pages (one run); over 14.5 without | Missed |
| Its peak memory | ≤ 12 GiB | 3.1 GiB | Met |

```sh
sandplane sim --scenario swarm --seeds 0..300 --threads 1 --json
```

| Seeds | Threads | Wall, s | Simulated s per seed | Seeds per minute | Normalized to 60 simulated s |
|---|---|---|---|---|---|
| `0..300` | 1 | 62.7 | 56.6 | 287 | 271 |
| `300..600` | 1 | 57.5 | 56.9 | 313 | 297 |
| `600..900` | 1 | 63.9 | 56.1 | 282 | 264 |
| `1000..7000` | 32 | 56.7 | 56.5 | 6,355 | 5,979 |
| `7000..13000` | 32 | 49.3 | 56.4 | 7,305 | 6,867 |
| `13000..19000` | 32 | 53.2 | 56.2 | 6,768 | 6,345 |

Every seed passed. On one thread, 60 simulated seconds are about 60,000 events at 3.4 to 3.8 µs each,
where the goal allows 3.3 µs.

```sh
/usr/bin/time sandplane sim --scenario workloads/fleet-30-minutes.toml --seed 1 --stop-after 30m
```

The file has 800 hosts, 200,000 sessions and the reference activity, with a request every 6 s and an
idle wave of 6,000 at 28 minutes. It schedules about 41 returns a second instead of 70, because the
store serves only 45 eager restores a second. By calculation, that keeps 38,000 to 40,000 sessions
active until the wave. These ten runs ran at once, each on one core, with a limit of 870 s:

| `--stop-after` | Seed | Wall, s | CPU, s | Peak memory, GiB | Events, millions | Simulated s |
|---|---|---|---|---|---|---|
| `1s` | 1 | 73.5 | 73.5 | 2.83 | 8.7 | 307 |
| `10m` | 1 | 392 | 392 | 3.01 | 50.2 | 906 |
| `20m` | 1 | 767 | 767 | 3.06 | 90.5 | 1,506 |
| `30m`, with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 1 | 796 | 796 | 3.11 | 129.8 | 2,106 |
| `30m` | 1, 2, 3 | Stopped at 870 | 870 | 3.09 to 3.22 until then | | |
| None | 1, 2, 3 | Stopped at 870 | 870 | 3.09 to 3.24 until then | | |

The four runs that finished broke no promise. None of them includes settling, the audit or the
`expect` checks, so their cost was not measured. The warm-up is 15% of the simulated time of a `30m`
run, and 7% of its events. Without huge pages, minutes 10 to 20 took 374 s, which **extrapolates** to
about 1,140 s (19 minutes) for 30.

The 129.8 million events cost 6.1 µs each with huge pages, and those of the `20m` run 8.5 µs without.
The goal allows 2.3 µs, or 35 million events at 8.5 µs. The
[profile](fleet-simulation.md#speed) of a smaller scenario is flat and dominated by cache misses.

#### Sweep

`sandplane sim --scenario swarm --seeds 0..250000`, run as two ranges on commit `b6213ce`: all 250,000
seeds pass, and both ranges reach every declared rare state. That is 163 simulated days. It took 30
minutes on 32 shared cores, with a profile-guided build.

#### Full-size scenarios

All figures are *simulated*, with 800 hosts and 200,000 sessions, from
`sandplane sim --scenario NAME --seed N --json` for seeds from 0. The rows with 10 seeds are from commit
`b6213ce`, and the others from `7270194`. A cell has the range of the passing seeds. A percentile of 60 s
falls on a miss, and means at least that.

| Scenario | Seeds passed | Wave, s | Resume p50, s | Resume p99, s | Missed resumes | Settling, s |
|---|---|---|---|---|---|---|
| `combined` | 5 of 10 | 98 | 60.0 | 60 | 7,967 to 8,216 | 131 to 158 |
| `fleet-roll` | 3 of 3 | 24 to 25 | 60.0 | 60 | 7,201 to 7,267 | 154 to 164 |
| `fleet-roll-full` | 10 of 10 | 1,009 to 1,010 | 7.2 to 11.4 | 60 | 567 to 656 | 743 to 746 |
| `heartbeat-partition` | 3 of 3 |  | 4.1 | 18 to 19 | 0 | 5 to 6 |
| `heartbeat-partition-dead-hosts` | 3 of 3 |  | 4.3 to 4.4 | 37 to 46 | 8 to 19 | 423 to 424 |
| `heartbeat-partition-one-way` | 3 of 3 |  | 4.1 | 20 to 24 | 0 | 5 to 6 |
| `heartbeat-partition-past-lease` | 3 of 3 |  | 4.1 | 60 | 469 to 544 | 7 to 8 |
| `heartbeat-partition-past-lost-timeout` | 3 of 3 |  | 60.0 | 60 | 14,013 to 14,178 | 47 to 49 |
| `heartbeat-partition-store` | 3 of 3 |  | 4.1 | 18 to 19 | 0 | 5 to 6 |
| `idle-wave` | 3 of 3 | 48 to 57 | 31.5 to 38.7 | 60 | 1,099 to 1,444 | 58 to 71 |
| `idle-wave-full` | 10 of 10 | 1,029 to 1,031 | 4.3 to 4.5 | 9 to 27 | 0 | 905 to 906 |
| `replica-race` | 3 of 3 |  | 4.1 to 4.2 | 30 | 0 | 5 to 7 |

No run broke a promise. The five failures of `combined` come from the scenario's own load and
[checks](../docs/testing.md#scenarios), and end the run early. With eager restores the store serves
45 resumes a second, so the scenarios with 70 returns a second queue for minutes.
