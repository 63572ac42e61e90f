# Earlier benchmarks

These runs were made up to f39b5342, and are kept as they were reported: "present" and "current" mean the commit of each run.
[Benchmarks](../docs/benchmarks.md) has the newest figures.

The goal for a return to an evicted sandbox whose working set changes is 80 ms at p50 and 200 ms at p99, during a wave of evictions. It is measured
from the resume request to the first correct answer. **Stand-in processes on one machine miss both, with 175 and 983 ms in the median of three
runs of [the main job](#the-main-job).** An eviction takes 4.7 s at p99, against 22 s in release e5be025f.

**The main job and figures that name [pins](../docs/storage.md#pins) describe the present eviction. The [stable wave's comparison](#comparison-with-e5be025f) and the simulator's
[sweep](#sweep) ran with a read-back of every pack instead. The other resume figures, and those in [Coordinator measurements](coordinator-sizing.md), predate both.**

With a stable working set the simulator is 12 to 20% [faster than the processes](#calibration).

[Linux guests](qemu-design.md#measurements) has QEMU's figures, and [Coordinator measurements](coordinator-sizing.md) the coordinators'.

## Stand-in processes

These figures are from release builds with [stand-in VMs](../docs/testing.md#the-stand-in-vm), and say nothing about a hypervisor.
All machines are virtual, with AMD EPYC cores and, unless stated, Linux 7.3. A sandbox has 2 GiB of memory (1.2 GiB non-zero),
a 10 GiB disk (500 MiB of its own) and a working set of 24 MiB at the median. The store gives 85 MB/s per
connection, with a p50 / p99 latency of 26 / 90 ms for a GET. Every answer was verified, and none was wrong or
missed. Release 0dd6cdd ran under the same load and store, with `bench --program`. Bold figures miss their goal.

### The main job

```sh
sandplane bench --workload workloads/resume/main-job.toml
```

64 sessions on 8 hosts are evicted after each period of 3 s and return about 4.5 times a second in total, with the fleet's own placement, while hosts are drained in turn.
A fifth of a working set is new at each return. To fit one machine, **a session's own data (425 MiB), its writes and the template have a quarter of their
reference size**, which favours returns from the store. Each cache has 3 GiB. No link limits reads from a peer.

The whole file has over 1,000 returns in 4 minutes, and has not run on processes. These figures are from its first 100 s, without the comparison of whole sandboxes:

```sh
sed 's/audit_share = 0.02/audit_share = 0.0/' workloads/resume/main-job.toml > short.toml
TMPDIR=/dev/shm sandplane bench --workload short.toml --duration 100s
```

Each build ran its own `bench` three times, in alternation and without a warm-up, on an otherwise idle machine with 32 cores, 128 GiB and Linux 6.18. The vCPUs
waited for its hypervisor for 7, 21 and 5 s in the runs of e5be025f, and 27, 49 and 4 s in those of f39b5342. Each run verified 373,301 answers, with no miss, no violation
and up to nine failed attempts. A cell is the median of the three runs, and their range. The p99 of fewer than 100 samples is the slowest one.

| Measure | Goal | e5be025f | f39b5342 |
|---|---|---|---|
| Returns that needed a new VM: count | | 225 (214 to 242) | 483 (482 to 486) |
| p50, ms | 80 | Not reported | **175** (163 to 186) |
| p99, ms | 200 | Not reported | **983** (703 to 1,138) |
| Own cache: count | | 216 (202 to 227) | 373 (370 to 386) |
| p50, ms | 65 | **213** (180 to 282) | **157** (149 to 162) |
| p99, ms | 150 | **590** (556 to 1,086) | **381** (308 to 427) |
| Peer: count | | None | 7 (5 to 10) |
| p50, ms | 80 | | **216** (208 to 252) |
| Maximum, ms | 180 | | **333** (327 to 468) |
| Store: count | | 10 (8 to 12) | 103 (93 to 104) |
| p50, ms | 400 | **1,028** (702 to 1,475) | 347 (309 to **459**) |
| p99, ms | 800 | **2,130** (2,107 to 2,726) | **1,071** (1,027 to 1,298) |
| Returns during an upload: count | | 261 (244 to 272) | 3 (0 to 4) |
| Later requests of a period: p99, ms | | 491 (292 to 984) | 392 (351 to 656) |
| Evictions that reached `idle`: count | | 201 (189 to 216) | 465 (463 to 468) |
| p50, s | 1 | **7.7** (6.4 to 8.2) | 0.97 (0.95 to **1.01**) |
| p99, s | 5 | **22.3** (20.2 to 22.9) | 4.7 (4.1 to 4.8) |
| First drain, s | | 9.1 (5.1 to 14.0) | 7.0 (5.9 to 7.4) |
| Second drain, s | | 12.5 (9.7 to 15.2) | 24.2 (23.0 to 24.9) |
| Downloaded from the store, GiB | | 88.7 (87.4 to 88.8) | 57.9 (56.8 to 60.8) |
| Uploaded to the store, GiB | | 10.1 (10.0 to 10.1) | 10.9 (10.7 to 11.0) |
| GETs | | 35,129 (33,784 to 35,742) | 43,879 (43,124 to 46,563) |
| PUTs | | 5,369 (5,333 to 5,377) | 6,428 (6,363 to 6,522) |
| CPU of agents and VMs, s | | 1,032 (921 to 1,032) | 1,607 (1,576 to 1,723) |
| The same for each GiB installed, uploads and requests included | 2.5 | **10.9** (9.2 to 11.5) | **7.8** (7.7 to 8.4) |
| Peak memory of an agent, GiB | | 1.1 (1.0 to 1.1) | 1.3 (1.2 to 1.4) |

The classes of the two builds differ. e5be025f reports no source, so it counts every return to the previous host as from its own cache. f39b5342 counts a return as from
the store once one fault misses the cache, so **many of those may have had most of their data cached**, and that row is no figure for a cold host.

Under e5be025f over half of the returns find their VM still evicting, and take about 31 ms at p50. f39b5342 finishes those evictions and so restores twice as many VMs: it uses
56% more host CPU, and its median over all returns is higher. Its second drain takes twice as long. [The journal](changing-working-sets.md) divides the time of a return.

### A wave of stable sessions

Its goal is a cold resume in 100 ms at p50 and 200 ms at p99. With pins, a host keeps the packs of a session that it ran earlier, so on few hosts a resume that is pinned to
another host can find most of its data in that host's cache. The figures below predate pins.

```sh
sandplane bench --workload workloads/resume/wave.toml
```

Six hosts have the fleet's store bandwidth for each host, and the rates of evictions and cold resumes of a wave's
peak, for 7 minutes. The file departs from the reference profile to fit one machine: it has one 3.5 GiB template,
work periods of seconds, and 6 MiB of writes in each period of the stable sessions. Other sessions fill the
store's upload link.

#### Comparison with e5be025f

```sh
sed 's/audit_share = 0.01/audit_share = 0.0/' workloads/resume/wave.toml > short.toml
TMPDIR=/dev/shm sandplane bench --workload short.toml --duration 110s
```

Each build ran its own `bench` on stand-in processes three times, in alternation and without a warm-up, on an otherwise idle machine
with 32 cores, 128 GiB and Linux 6.18. The vCPUs waited for its hypervisor for a total of 110, 27 and 11 s in the runs of e5be025f, and
136, 16 and 15 s in those of 4c23ed1c. The slowest cold resumes of e5be025f were in its first run. No whole sandbox was compared.
No run failed: each verified 196,283 answers, with no miss and no violation. A run of e5be025f had up to three failed attempts
(`not_serving`), and one of 4c23ed1c up to one.

A cell is the median of the three runs, and their range. The p99 of fewer than 100 samples is the slowest one.

| Measure | e5be025f | 4c23ed1c |
|---|---|---|
| Cold, stable: count | 94 (84 to 102) | 92 (72 to 98) |
| p50, ms | **122** (119 to 158) | **114** (110 to 116) |
| p90, ms | 160 (148 to 302) | 147 (137 to 148) |
| p99, ms | **4,050** (532 to 7,482) | 176 (175 to 188) |
| Maximum, ms | 4,050 (532 to 9,000) | 176 (175 to 188) |
| Cold, changing, 2 or 3 in a run: maximum, ms | **1,396** (1,056 to 9,156) | **1,571** (1,146 to 2,064) |
| Cached, 4 or 5 in a run: p50, ms | **61** (60 to 119) | **52** (51 to 53) |
| During its upload: count | 246 (236 to 256) | 250 (244 to 269) |
| p50, ms | 30 (29 to 31) | 30 (29 to 33) |
| p99, ms | **1,034** (1,030 to 1,041) | **339** (277 to 1,033) |
| Maximum, ms | 1,055 (1,051 to 2,536) | 381 (381 to 1,058) |
| To a draining host, up to 4 in a run: maximum, ms | **1,230** (1,048 to 1,426) | 925 and **1,016**, in two runs |
| Later requests of a period: p99, ms | 352 (345 to 1,262) | 334 (299 to 375) |
| Evictions that reached `idle`: count | 126 (110 to 134) | 116 (96 to 127) |
| p50, s | 2.9 (2.9 to 3.1) | 2.2 (2.0 to 2.3) |
| p99, s | 23.5 (21.2 to 28.0) | 22.6 (21.7 to 36.2) |
| Maximum, s | 41.3 (34.6 to 55.3) | 23.1 (22.9 to 36.2) |
| First drain, s | 40.6 (0.01 to 46.9) | 16.0 (1.4 to 22.3) |
| Second drain, s | 29.4 (27.4 to 30.7) | 26.8 (20.3 to 30.6) |
| Downloaded from the store, GiB | 78.7 (78.6 to 79.4) | 77.2 (76.8 to 79.0) |
| Uploaded to the store, GiB | 17.9 (17.4 to 18.4) | 17.8 (17.8 to 18.0) |
| PUTs | 5,286 (5,166 to 5,289) | 6,397 (6,379 to 6,450) |
| CPU of agent and VM for each restore, s | 4.3 (3.7 to 4.5) | 4.2 (3.8 to 4.7) |
| CPU of the coordinators, s | 58 (55 to 58) | 64 (58 to 65) |

Each run of e5be025f had a stable cold resume that waited 0.5 to 9.0 s for its binding; the longest wait under 4c23ed1c was 140 ms.
The 262 stable cold resumes of 4c23ed1c are too few to rule out such waits, or to establish a p99. That build sends 21% more PUTs, and its coordinators use 10% more CPU.

The store sends 4c23ed1c about 660 MB/s on average, of its limit of 750, so many sessions return before their eviction ends. The costs for
each restore include the evictions that a return ended. The binding of such a return took up to 1.0 s in one run of 4c23ed1c, which equals the
[wait on a draining host](../docs/storage.md#drains). [The journal](main-job-cost.md) compares earlier commits with 9804ebf.

#### One machine

All processes share an otherwise idle machine with 32 cores, 125 GiB and Linux 6.18, and keep their files on `tmpfs`,
75 GiB at the peak. The full run of fc58449 took 9 min 8 s, with its setup and the comparison of one whole sandbox.
The ranges are over runs with `--duration 110s` and no such comparison, alternating between the builds: two of fc58449
and three of 0dd6cdd.

| Return, ms | Goal for p50 / p99 | Full run: count | p50 | p99 or maximum | Short runs: p50 | 0dd6cdd: p50 | Maximum |
|---|---|---|---|---|---|---|---|
| Cold, stable | 100 / 200 | 1,124 | **118** | p99 196; 348 | 115 | 268 to 279 | 717 |
| Its binding | | | 91 | p99 148 | 89 | 229 to 241 | 654 |
| Its first answer | | | 28 | p99 54 | 27 | 40 | 151 |
| Cold, changing | 400 / 800 | 65 | **1,119** | **2,497** | 698 to 768 | 1,845 to 2,101 | 5,250 |
| First | p99 1,000 | 4 | 92 | 203 | 95 to 105 | 7,057 to 9,431 | 12,464 |
| Cached | 40 / 100 | 84 | **52** | 84 | 49 | 69 to 73 | 132 |
| During its upload | p99 10 above the next row | 124 | 16 | **2,917** | 15 to 16 | 17 to 21 | 1,333 |
| To a running VM | | 947 | 17 | 452 | 16 to 17 | 16 | 50 |
| To a draining host | p99 1,000 | 7 | 457 | **4,949** | | | |

The hosts' means are 24 ms for the manifest and 40 ms more for the working set; 0dd6cdd needs 41 and 133 ms.
[The journal](cold-resume.md) derives a roofline of about 100 ms without hedging. Three periods began late, by up to
2.9 s, because the previous one had not ended; that is the maximum of the returns during an upload. A changing working
set is slower in the full run than in its first 110 s; the cause is not established.

A restore and its eviction cost 133 MiB of downloads, 43 MiB of uploads, 116 store requests and 2.1 s of CPU in agent and VM
on average. That is **6.4 s for each GiB installed**, uploads and guest requests included; the goal is 2.5. An agent held at
most 1.1 GiB.

#### Separate machines

The store (8 cores, objects in memory and swap), the load and each host (4 cores and a disk that writes 207 to
293 MB/s) and each coordinator have a machine of their own. Their links are user-space tunnels with a round trip of
2.4 to 3.2 ms. The store's machine sent 165 MB/s to one host, and 770 MB/s to all six. Each column is one run: 499794c
in full, and 0dd6cdd with `--duration 110s`.

| Return, ms | Goal for p50 / p99 | Count | p50 | p99 or maximum | 0dd6cdd: count | p50 | Maximum |
|---|---|---|---|---|---|---|---|
| Cold, stable | 100 / 200 | 1,127 | **305** | **p99 1,009** | 240 | 852 | 3,665 |
| Its binding | | | 252 | p99 942 | | 795 | 3,608 |
| Its first answer | | | 36 | p99 94 | | 39 | 152 |
| Cold, changing | 400 / 800 | 35 | **2,156** | **10,461** | 5 | 7,375 | 11,647 |
| First | p99 1,000 | 4 | 220 | 380 | 4 | 13,664 | 24,186 |
| Cached | 40 / 100 | 83 | **131** | **485** | 22 | 69 | 363 |
| During its upload | p99 10 above the next row | 153 | 41 | **6,676** | 81 | 44 | 2,468 |
| To a running VM | | 949 | 21 | 3,745 | 227 | 29 | 81 |
| To a draining host | p99 1,000 | 4 | 5,623 | **10,773** | 0 | | |

The roofline of a stable cold resume on these links is about 125 ms: 13 for five round trips, 26 for the store's first
byte, 61 for 10 MB at 165 MB/s, and 24 for the answer. The measured means are 51 ms for the manifest and 167 ms more
for the working set. A host's one link also carries its uploads, its other loads and the guests' writes. In 15 periods the
writes took so long that the next return began late, by up to 5.6 s, which the latencies include. A cached resume is slower
than under 0dd6cdd here; the cause is not established.

A restore and its eviction cost 69 MiB of downloads, 49 MiB of uploads and 102 store requests on average, and an agent
held at most 1.3 GiB.

### Idle wave

`sandplane bench --workload workloads/idle-wave.toml`: 16 sandboxes of an eighth of the reference size on two hosts, with an eighth of the
store's bandwidth for each host. One run each, on a busy virtual machine with 32 vCPUs. The goal is 1 s at p50 and 5 s at p99.

| Evictions | Idle timeout to `idle`, p50 | Maximum | Downloaded, with the restores |
|---|---|---|---|
| [Pin](../docs/storage.md#pins) | 0.84 s | 2.8 s | 1.5 GiB |
| Read back (90c3368c) | 72 s | 78 s | 3.4 GiB |

*Simulated*, the reduced `idle-wave` has a p99 of 1.0 to 1.7 s on three seeds.

### One property at a time

Each file of [`workloads/resume`](../workloads/README.md#the-workload-file) ran with both builds in turn, on one machine with 8 cores and its
files on `tmpfs`, without the final comparison of whole sandboxes. The current build is 499794c. A range is over three
runs, and a single figure is one run. A run has too few resumes for a p99. Rows ran on different machines, whose
speeds differ.

| Workload | Resumes in a run | Goal for p50, ms | p50, ms | Maximum, ms | 0dd6cdd: p50, ms | Maximum, ms |
|---|---|---|---|---|---|---|
| `stable` | 45 | 100 | **107 to 111** | 160 | 126 to 131 | 175 |
| `changing` | 23 to 26 | 400 | **1,039 to 1,151** | 2,328 | 1,002 to 1,122 | 2,131 |
| `first` | 12 | p99 1,000 | 106 to 111 | 145 | 3,073 to 3,850 | 4,923 |
| `first-unread` | 12 | p99 1,000 | 2,445 | **3,421** | 3,288 | 3,766 |
| `cached` | 45 | 40 | **80 to 122** | 178 | 76 to 125 | 186 |
| `changing-cached` | 26 | p99 150 | 274 | **571** | 342 | 1,045 |
| `during-upload` | 24 | p99 10 above the next row | 27 to 39 | **218** | 33 to 39 | 89 |
| The same, on a VM that kept running | 29 | | 23 to 27 | 43 | 24 to 26 | 54 |
| `drain`: returns to a draining host | 1; 0dd6cdd 5 | p99 1,000 | 499 | 499 | 359 | 585 |
| `background-none` | 32 | | 142 to 147 | 192 | 147 to 153 | 192 |
| `background-loads` | 28 to 32 | 1.3 times the previous row | 154 to 165, or 1.06 to 1.12 times | 216 | 431 to 443, or 2.8 to 3.0 times | 723 |
| `first-minute`: all later reads | 20 | p99 1,000 of stall | 2,372 | **3,384** | 2,635 | 3,426 |
| `working-set-4mib` | 45 | | 74 | 109 | 87 | 130 |
| `working-set-400mib` | 17 | | 1,057 | 1,142 | 3,391 | 4,599 |
| `many-templates` | 102 | | 120 | 254 | 308 | 658 |
| `cold-template` | 45 | | 120 | 159 | 146 | 218 |
| `history` | 45 | 1.2 times `stable` | 127 | 185 | 134 | 237 |
| `incompressible` | 45 | | 110 | 157 | 129 | 174 |
| `scattered` | 30 | | 170 | 243 | 156 | 248 |
| `slow-store` | 35 | | 231 | 387 | 329 | 601 |

| For each resume and its eviction | `stable` | `changing` | `first` | `cached` |
|---|---|---|---|---|
| Downloaded, MiB | 254 to 267 | 743 to 792 | 644 to 673 | Under 1 |
| Store requests | 150 to 154 | 384 to 402 | 288 to 296 | 7 |
| Faults from the store, and from the cache | 0, 0 | 21 to 22, 13 to 18 | 0, 0 | 0, 0 |
| CPU of agent and VM, s | 3.3 | 12.7 to 14.4 | 9.7 to 10.4 | 2.4 to 3.2 |
| The same for each GiB installed; the goal is 2.5 | **7.4 to 8.0** | **11.1 to 12.6** | **6.6 to 7.2** | **5.5 to 7.3** |
| Peak resident memory of an agent, MiB | 823 | 989 | 796 | 902 |

Nearly all of the bytes are background loading, which the next eviction ends. A whole sandbox of 1.7 GiB is
installed in about 3 s, from the store or from the cache, so the install rate of 0.6 GB/s bounds `first-unread`
and `first-minute`. A fault from the store takes 32 to 48 ms, and one from the cache 1.3 to 4.7 ms. In `changing`
the first answer waits for its faults in sequence, and the 8 cores are nearly full.

### Other profiles

Each file of [`workloads/profiles`](../workloads/README.md#the-workload-file) ran once with 980301d and once with 0dd6cdd, on one machine with 8 cores
and its files on disk. The files have their own sizes and stores, and derive their rooflines.
[The journal](unlike-profiles.md) has the tails, evictions and memory.

| Workload | Cold resumes | Roofline, ms | p50, ms | 0dd6cdd: p50, ms | Uploaded / dirty bytes; the goal is 1.5 | Retained / live bytes |
|---|---|---|---|---|---|---|
| `tool-calls` | 937 | 28 | 55 | 70 | 1.3 | 1.2 |
| `dataframes` | 13 | 773 | 1,466 | 2,129 | **2.2** | 1.9 |
| `database` | 42 | 113 | 356 | 806 | **3.0** | 1.1 |
| `remote-store`: stable; changing | 18; 18 | 250; 620 | 346; 1,259 | 483; 2,930 | 1.5 | 1.6 |
| `batch-rollouts` | 192 | 180 | 1,001 | 1,199 | 1.3 | 1.3 |

### restic

```sh
workloads/resume/measure-restic target/release/sandplane
```

restic 0.14.0 with 32 connections saves and restores one sandbox's own memory and disk, 1.7 GiB without the
template, through the store of `stable.toml`. The ranges are over three runs, on one machine with 8 cores.

| Operation | restic | Sandplane |
|---|---|---|
| Save after 120 MiB of scattered writes | 5.8 to 6.2 s; 477 to 500 MiB uploaded | 2.0 to 2.3 s at p50 in `changing`, whose median period writes that much |
| Restore everything | 3.2 to 5.1 s | 2.8 s in `first-unread`, in the background |
| First answer | After that restore | 0.11 s in `stable`, 1.1 s in `changing` |

restic's first backup takes 7.4 to 8.0 s and stores 719 MiB.

## Simulator

### Waves

All figures are *simulated*. Each cell is the range over the seeds, and bold figures miss their goal. The latencies are
from the calibrated [detailed size](../docs/testing.md#scenarios): `sandplane sim --scenario NAME --detailed --seed N`. The
column with 100 hosts is from a copy of the file with `simulation.detailed.divisor = 8`.

| Measure, ms | Goal | `idle-wave` | `fleet-roll` | `fleet-roll` |
|---|---|---|---|---|
| Hosts, and seeds | | 16, 0 to 9 | 32, 0 to 9 | 100, 0 and 1 |
| Stable cold resumes in a run | | 31 to 52 | 160 to 188 | 560 to 572 |
| Stable cold resume, p50 | 100 | 94 to **104** | 99 to **107** | 97 to 98 |
| p99 | 200 | 166 to **219** | 190 to **210** | **203 to 206** |
| Changing cold resume, p50 | 400 | **417 to 608** | **599 to 732** | **559 to 570** |
| p99 | 800 | 660 to **1,630** | **1,443 to 2,547** | **1,795 to 2,031** |
| First resume, p99 | 1,000 | 115 to 893 | 488 to **1,013** | 987 to **1,250** |
| Cached resume, p50 | 40 | **73 to 92** | **73 to 101** | **76 to 83** |
| p99 | 100 | **179 to 186** | **150 to 186** | **186 to 187** |
| Cached with a changing working set, p99 | 150 | **209 to 387** | **181 to 651** | **246 to 278** |
| All reads of the first minute, p99 | 1,000 of stall | **2,137 to 3,180** | **8,408 to 16,070** | **28,740 to 30,580** |

The p99 of fewer than 100 samples is the slowest one. In `fleet-roll` the slowest stable resumes have the largest working
sets: 64 MiB take 96 ms to install and 67 ms to hash. With `host.install_rate = "1500MB"`, three seeds give 89 to 92 ms
at p50 and 155 to 163 ms at p99. That rate does not bring the changing row to its goal: its p50 is then 534 to 696 ms.

These are from the full size of 800 hosts and 200,000 sessions, whose [coarse pages](../crates/testing/sim/scenarios/README.md#scaling) overstate
a resume. With `bytes_per_page = "8MiB"`, five seeds of `fleet-roll` give 111 to 116 ms at p50 and 209 to 212 ms at p99.

| Measure | Goal | `idle-wave` | `fleet-roll` | `fleet-roll-congested` | `idle-wave-full` | `fleet-roll-full` |
|---|---|---|---|---|---|---|
| Seeds | | 3 | 8 | 4 | 2 | 4 |
| Stable cold resume p50, ms | | 147 | 149 to 151 | **52,000 to a miss** | 147 | 147 to 148 |
| p99, ms | | 234 to 236 | 264 to 303 | **A miss** | 238 to 240 | 326 to 338 |
| Return during an upload, p99 above a running VM's, ms | 10 | At most 4 | Too few | 4 | 3 | 3 |
| Eviction in the wave, p99, s | 5 in an idle wave | 3.5 to 3.7 | 18.1 to 19.5 | 3,059 to 3,146 | Not measured | 3,270 |
| Missed returns | 0 | 0 | 0 | **11,845 to 12,201** | 0 | **4,837 to 4,839** |
| Missed guest requests | 0 | 0 | 0 | **125,100 to 126,700** | 0 | **About 76,700** |

The columns of the congested and the full roll precede a change of the upload window; their waves now take 3,471 to 3,495 s
and 3,268 to 3,270 s. They also precede [returns during a drain](../docs/storage.md#drains), with which the reduced full roll misses 1 request in place of 5,821. In the congested roll the other hosts also fill up.

### Calibration

Each file of `workloads/resume` ran once on stand-in processes, on a virtual machine with 8 vCPUs of an AMD EPYC, Linux 7.3
and files on tmpfs, and once in the simulator with the same seed and schedule:

```sh
sed 's/^duration = .*/duration = "120s"/' workloads/resume/stable.toml > stable.toml
sandplane bench --workload stable.toml
sandplane sim --scenario stable.toml --detailed --seed 0
```

| File | Duration, s | Resumes | Processes: p50 / p90 / p99, ms | Simulated | Difference, % |
|---|---|---|---|---|---|
| `stable` | 120 | 121 | 105 / 127 / 145 | 92 / 101 / 115 | -12 / -20 / -20 |
| `slow-store` | 120 | 91 | 247 / 311 / 364 | 231 / 282 / 445 | -6 / -9 / +22 |
| `cached` | 40 | 41 | 70 / 90 / 99 | 72 / 84 / 86 | +2 / -7 / -14 |
| `first-unread` | 48 | 12 | 2,278 / 2,737 / 2,945 | 2,261 / 2,302 / 2,318 | -1 / -16 / -21 |
| `changing` | 150 | 65 | 757 / 1,209 / 1,498 | 417 / 566 / 797 | **-45 / -53 / -47** |

**The simulator is about twice too fast on a changing working set**, so the changing rows above are lower limits. The
default `host.install_rate` comes from `cached` and `first-unread`, and `host.guest_rate` from a running VM's answer.
[The journal](simulator-calibration.md) has the details.

### Failures

These figures are *simulated*, with 800 hosts, from `sandplane sim --scenario NAME --seed N`. They are ranges over seeds 0 to 6, or 0 to 3
for `heartbeat-partition-past-lost-timeout`; one run of `heartbeat-partition-dead-hosts` is missing. Seeds 0 to 3 ran
with a model whose background loads were slower, and give most of the lower ends. The figures cover cold resumes with a stable working
set, in the worst [interval](../docs/testing.md#scenarios) of a fault. Pages of 32 MiB put the healthy p50 at 130 to 165 ms.

| 300 hosts are | Scenario | Cold p99, ms (goal: 500) | Missed cold resumes (goal: 0) |
|---|---|---|---|
| Partitioned for 90 s | `heartbeat-partition` | 355 to 422 | 0 |
| Cut in one direction | `heartbeat-partition-one-way` | 371 to 430 | 0 |
| Partitioned and without the store | `heartbeat-partition-store` | 343 to 433 | 0 |
| Partitioned for 150 s, or 11 minutes | `heartbeat-partition-past-lease`, `-past-lost-timeout` | 331 to 442 | 0 |
| Partitioned, and 30 lose power | `heartbeat-partition-dead-hosts` | 342 to 434 | **0 to 1** |
| Partitioned during a wave and a drain | `combined` | 385 to 494 | **0 to 1** |
| Killed | `host-faults` | 200 to 240 | 0 |
| Paused, slow, or cut for 10 s | `host-faults` | 320 to 400 | 0 |
| Flapping | `host-faults` | 320 to 480 | 0 |
| Without the store | `host-faults` | 434 to 483 | 0 |
| Partitioned and without the store, with eager restores | `heartbeat-partition-store-eager` | **43,000 to 47,300**, at a p50 of 8 to 11 s | 0 |

| Outage | Scenarios | Recovery, s (goal: 1.5) |
|---|---|---|
| Leader killed, also at the peak of a wave | `replica-race`, `combined`, `coordinator-faults` | 0.19 to 0.44 |
| Leader paused, partitioned or without power | `replica-race`, `combined` | 0.51 to 1.3 |
| Replies to resumes or reports lost for 2 s | `replica-race`, `combined` | 0.38 to 1.06 |
| All replicas restart | `coordinator-faults` | **3.0** (seed 0 only) |

The model overstates the eager p99: it reads a template that the host lacks over one connection.

Some users still wait for a failed host, because a VM that has been activated cannot move:

- A resume whose host fails between the activation and the first answer. That is the missed cold resume above.
- A return to a VM that is uploading on a partitioned host: 12 to 21 in a run, with the read-back.
- Requests to VMs that are frozen or gone. Past the lease, about 1,050 returns and 35,000 requests miss; past the lost timeout, 15,800 and 59,000.
- Requests for pages that a VM has yet to load while its host lacks the store: 60 to 80, with the read-back, in `heartbeat-partition-store`.

### Expected failures

These bounds are not met, and have a `known_max` or `known_min` in their files. The figures are *simulated* and include the read-back.
Each is from one to three runs at the full size, unless stated, on b30cb25, be0f3eb or 7b03820. No promise is broken in these runs.

| Scenario | Measure | Bound | Measured | Cause |
|---|---|---|---|---|
| `heartbeat-partition`, `-one-way`, `-store`, `-store-eager`, `-dead-hosts` | Missed returns | 5; 10 with dead hosts | 12 to 21 | The VM was being evicted when its host was cut off. The read-back makes that two to four times as likely. |
| `heartbeat-partition`, `-one-way`, `-store-eager` | Missed requests | 12, 12, 10 | 23 to 31, 22, 39 | The same |
| `heartbeat-partition-store` | Missed requests | 90 | 126 to 146 | The same, and pages that are not loaded yet |
| `combined` | Missed returns and requests; uploads at once | 10, 15; at least 6,000 | 65 and 77, 43 and 44; 5,464 and 5,513 | Evictions last longer |
| `fleet-roll-congested` | Missed cold resumes; the wave, s | 810; 3,520 | 3,691; 3,788 | The hosts fill up, because the store cannot take their evictions |
| `heartbeat-partition-dead-hosts`, `combined` | Missed cold resumes | 0 | 1 | Not traced. A host that fails just after an activation causes one. |
| `coordinator-faults` | Missed requests | 0 | 1; reduced, 2 on one of six seeds | A first resume loads by page faults while read-backs fill the store |
| `heartbeat-partition`, `combined` | Cold p99 in a fault, s | 0.5 | 0.60, 0.55 | Many evictions start at once |
| `host-faults`, reduced | The same | 0.5 | 0.7 and 10.1 on two of 12 seeds | In the second, the host was paused just after an activation |
| `zone-loss`, reduced | Cold p99; a rollback's restore, p99, s | 0.5; 55 | 1.4 to 1.6; 113 to 177 | Without a confirmation, each rollback first reads its whole snapshot |
| `zone-loss-confirmed`, reduced | Cold p99, s | 0.5 | 0.35 to 0.49; 0.61 on one of three seeds with 30 hosts | The leader dies with the zone |
| `hosts-return-empty` | Cold p99, s | 0.35 | Not measured; reduced, 0.30 on three seeds | The cap stays until the full size has run |
| `coordinator-faults` | Cold p99; recovery, s | 0.5; 2.6 | 4.3; 3.0 | All replicas are down for 2 s |
| `idle-wave` | Cold p50 and p99, s | 0.16, 0.19 | 0.21, 0.30 | The read-back, and coarse pages |
| `fleet-roll` | Cold p50; eviction p99, s | 0.16; 23 | 0.18; 235 | The same |
| `idle-wave-full`; `fleet-roll-full` | Cold p99; cold p50, s | 0.21; 0.13 | 0.235; 0.148 | Coarse pages |
| `fleet-roll`, detailed | All reads of the first minute, p99, s | 25 | 31 and 41 on two seeds | A drain pauses the background load of a VM that has just resumed |

### Sweep

| Check | Commit | Result |
|---|---|---|
| `sandplane sim --scenario swarm --seeds 64000000..64070000` | c1055c72 | 64015809 and 64055489 fail the same check, which is a [known issue](../README.md#known-issues). |
| The same, `--seeds 62000000..62015000` | 6bef542a | Three fail. The cause of two is fixed, and that of 62012671, slow reads after throttling, is a known issue. |
| 17 scenarios at full size, seed 27200 | d8eb9020 | No promise is broken. Three exceed a bound beyond the expected failures: `fleet-roll-full` has a wave of 4,331 s against 3,520, `coordinator-faults` has a cold p99 of 4.54 s against 4.5, and the detailed `idle-wave` a changing p99 of 3.0 s against 2.3 and a first minute of 7.4 s against 4.5. |
| `coordinator-faults`, seed 27100 | cf048861 | No promise is broken. The cold p99 is 4.56 s against 4.5, and the recovery 3.7 s against 3.3. |
| `sandplane chaos --seed 20270109 --duration 15m`, on real processes | d8eb9020 | Passes, with 113,670 requests and 23,754 verified answers |

A seed gives another run after any change of the simulated code, so a pass does not show that a cause is gone.

`workloads/design-limit.toml` has not been run to its end. It passes at up to a 50th of its size, which suggests
[90 minutes and 57 GiB](unexplained-runs.md) for all of it.

### Speed

The goals are 300 `swarm` seeds of 60 simulated seconds a minute on one core, and 30 minutes of the full
fleet in 5 minutes and 12 GiB. The present code has not been timed on an idle machine. It simulates more
events than the eager implementation, which [missed both time goals](baseline.md#speed).
