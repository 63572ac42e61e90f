# The I/O scheduler and the bulk window

## Problem

Every resume downloaded its whole session at once, on about 22 connections. No VM waited for 96% of those
bytes, but they filled the store's link, and urgent reads queued behind them in the network, the compute
pool and the install path. Beside three other hosts' loads on a 150 MB/s store, a cold resume took three
times as long as alone. Two stopped VMs held the whole buffer budget and blocked every other load.

## Roofline

The reference store sends 100 GB/s, and a connection 85 MB/s, so 1,176 bodies run at full speed: 1.5 for
each of 800 hosts. A read spends 26 of its 66 ms before the first byte, so the fair window in a roll is about
2.4 reads. A host alone needs 25 to fill its 10 Gbit/s. No fixed value serves both cases, and priorities
within one host do not reach the other 799.

## Adaptive, fixed or no background loading

`be974c7` has the switches, and `05e02ab` removes them.

*Simulated:* `sim --scenario fleet-roll --detailed`, seeds 0 and 1, at about `6b5655e`. Each run has 160 to 190
cold resumes, so its p99 is the second slowest.

| Window | Cold p50, ms | Cold p99, ms | Changing p50, ms | First minute's stall, p50, s | The same, p99 |
|---|---|---|---|---|---|
| **Adaptive** | 105, 104 | 191, 183 | 694, 784 | 2.6, 2.4 | 19, 19 |
| Fixed at 2 | 103, 110 | 195, 194 | 686, 896 | 2.9, 3.1 | 43, 37 |
| Fixed at 16 | 140, 152 | 329, 330 | 946, 1,116 | 2.4, 1.6 | 13, 10 |
| No background loading | 105, 103 | 185, 184 | 1,073, 1,257 | 42, 43 | 65, 65 |
| Adaptive, slowdown 1.3 instead of 1.15 (seed 0) | 106 | 194 | 777 | 2.6 | 27 |
| Adaptive, elevated queue 2 instead of 4 times (seed 0) | 104 | 192 | 806 | 3.0 | 31 |

The adaptive window has the cold latency of no background loading, and half the worst stall of the fixed
value that was calculated from the store's bandwidth. No policy meets the first minute's target of 1 s.

*Stand-in processes:* one 8-vCPU machine, files on tmpfs, runs of 35 s at about `2ef6126`. "Before" is `3d6628c`,
so it also lacks the changes to prediction and hedging.

| Workload and figure | Before | Adaptive | Fixed at 2 | Fixed at 16 | No background loading |
|---|---|---|---|---|---|
| `background-loads`, cold p50, ms | 434, 439, 418 | **162, 156, 157** | | 333 | |
| `background-none`, cold p50, ms | | 147, 145, 143 | | | |
| `first-minute`, its reads, p50, s | 3.9, 3.9 | 2.9, 3.5 | 2.5 | 2.3 | 41, and 4 of 11 missed |
| `first-minute`, mean dependence on the store, s | | 3.8, 4.6 | 3.0 | 3.0 | Unlimited |
| `cached`, p50, ms | 77, 74, 138 | 65, 60, 96 | | | |

A resume beside background loads takes 1.08 to 1.10 times one alone. In an earlier pair of runs, a window fixed
at 2 took 185 ms and the adaptive one 178.

Adapting has a cost on a store with spare bandwidth: `first-minute` loaded a quarter more slowly than with either
fixed window. The local store shares its cores with the hosts, so I suspect that CPU load reads as congestion.
The window has not run against a real S3 service, whose connections vary more than the model's.

## Finding the uncongested rate

The window compares body times with the best median that the host has seen. All three mistakes were in that.

**Hosts that start on a full store** took its congested rate as the best. Mean resume time in the engine's
test, beside hosts that all start together; alone it is 104 ms:

| First window, and decrease | 12 hosts, 12 connections of capacity | 40 hosts, 60 connections |
|---|---|---|
| 4, by the ratio of the rates | 265 | 193 |
| 4, to at most 0.7 | 227 | 166 |
| 4, to at most 0.5 | 128 | 109 |
| 1, by the ratio | 126 | 111 |
| **1, to at most 0.5** | 126 | 109 |

With 3 hosts on 1.75 connections of capacity no variant got below 1.48 times the time alone. The test's
manifest takes 70 ms on one connection, which I take to be the cause; I did not check it.

**A best rate that is too good** held the window at its floor. The simulator's warm-up had no store limits, and
the first version let the baseline decay over 30 s. The first minute's stall was 21 s at p50, against 1.6 s with
a fixed window. Now two slow rounds at the floor, or a ratio of 16, replace the baseline.

**Reads that include a pack's index** did the same in scaled runs, where the index doubles the length and is
charged nothing. Those runs now leave the index out.

## A bucket with one partition

The reference idle wave asks for about 15,000 GETs a second, and one partition serves 5,500. **No version copes.**

At full size, with 32 MiB pages and before faults were paced, cold resumes took 2.6 s at p50 and 43 of 2,488 were
missed; ignoring 503s gave 2.9 s and 40. That model queues most bulk requests instead of refusing them, so it barely
exercises the back-off. The detailed size has real requests. With 28 GETs a second for each prefix and four times
the returns, it has the same overload (seed 0):

| Reaction to 503s | Cold p50, s | Cold resumes missed |
|---|---|---|
| None | Over 60 | 347 of 567 |
| Bulk reads back off | 43 | 142 of 543 |
| **And repeated faults are paced** | 3.9 | 6 of 517 |
| The same, with the window held low by the index mistake above | 0.14 | 0 of 501 |

I expected the bulk back-off to suffice. It does not, because a guest that lacks its pages faults for them, with
more requests than the bulk reads needed. About 50 first resumes and 250 first minutes are missed in every row.
The last row suggests that bulk reads should back off further than they do. At the floor, 800 hosts can
also still send more than one partition serves.

## Faults from the cache

A cached fault decoded its whole read-around, up to a pack, and waited in the install queue. It now decodes one
frame on the calling thread, with one blocking call to the disk. A poll of 20 ms between faults is gone.
Mean of `changing-cached.toml`, one run each:

| Version | Fault, ms | Resume p50, ms |
|---|---|---|
| Before | 37 | 435 |
| One frame first | 2.8 | 295 |
| No compute pool, the load in its own task, parallel allocation | 2.0 | 240 |
| Without parallel allocation, one disk call, at most 32 MiB decoded ahead | 1.5 | 155 |
| The same with no background loading | 1.3 | 196 |

The target of 1 ms is missed, and cached faults beside a download average 2.3 to 3.4 ms. What remains is probably
four thread wake-ups and the VM's one thread, which also installs the read-ahead. It was not profiled.

The limit on decoding ahead first applied to downloads too. That was wrong: a download is cached when it is
decoded, so faults on waiting downloads went to the store again.

## Installs

Socket buffers took 45% of the VM's thread, and page allocation nine tenths of the rest. `cached.toml`, one run
each on the same machine:

| Path | Working set, ms | MiB installed before the eviction | CPU s for each GiB |
|---|---|---|---|
| Through the socket | 41.7 | 511 | 4.8 |
| **Through a memfd** | 32.6 | 743 | 3.9 |
| And pages allocated on other threads by `MADV_POPULATE_READ` (`e4def80`, removed in `b04ab50`) | 36.0 | 596 | 5.4 |

I expected parallel allocation to double the rate. It lost, so one thread still bounds a VM at about 0.8 GB/s,
and a full load of the reference sandbox at 2.2 s. Decompressing whole frames straight into the output saves one
copy; it was not measured by itself.

## Stopped VMs

Releasing only the reservation would let each stopped VM keep up to 512 MiB outside the budget. Instead a bulk
load is cancelled after 500 ms without progress, and waits on its last chunk. The timeout doubles, or a very slow
VM would download 64 ranges for each chunk that it accepts.
