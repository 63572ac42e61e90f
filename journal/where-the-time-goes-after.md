# Where the time goes, after the changes

This repeats [the runs of 0cb8704b](where-the-time-goes.md) on other machines of the same sizes: the wide one on 6898eb50, and the deep one on 92f8da44. That file has the scaling and the limits; the links were not measured again.
**Every figure is from a single run.** A / B is p50 / p99 in ms, and a miss is a return without an answer in 30 s.

**The wide roll no longer stalls the replicas: its p99 is 0.8 s instead of 19.6 s, and its hosts are empty after 20 s instead of 73.** At 16 times the rate, however, most returns move and the p99 is 28 s.
With full-size sandboxes the hit rate stays near 90%, but a roll collapses the fleet further than before.

**Both commits [evicted the cached packs of running VMs](running-vms-in-the-cache.md),** 6898eb50 only while read-backs were fast. 95fdb20d removed that after the [hard cases](hard-cases.md).
So the hit rates, the evictions' times and the deep roll do not describe the present code, which has not run on separate machines.

## Returns

† marks a p99 of fewer than 1,000 returns. The steps omit the misses.

| | 0cb8704b | Count | Time | Limit | Control | Restore | Answer |
|---|---|---|---|---|---|---|---|
| **Wide: all** | 100 / 17,503 | 17,595 | **84 / 614** | 23 | 25 / 231 | 34 / 394 | 19 / 130 |
| Before the roll | 74 / 285 | 9,834 | 78 / 303 | 23 | 25 / 99 | 31 / 155 | 18 / 93 |
| - in the idle wave's 20 s | 74 / 306 | 1,419 | 80 / 274 | 23 | 27 / 99 | 29 / 141 | 18 / 88 |
| - own cache | 70 / 228 | 9,808 | 78 / 279 | 23 | 25 / 95 | 31 / 151 | 18 / 91 |
| - store | 165 / 406 | 26 | 285 / 1,129† | 51 | 41 / 960 | 120 / 256 | 60 / 309 |
| The roll's 110 s | 309 / 19,610 | 7,761 | **92 / 773** | 23 | 26 / 321 | 40 / 507 | 20 / 161 |
| - its first 40 s | 7,403 / 21,150 | 2,814 | 114 / 898 | 23 | 31 / 340 | 52 / 600 | 23 / 209 |
| - own cache | 779 / 20,054 | 6,776 | 85 / 554 | 23 | 26 / 152 | 35 / 376 | 20 / 138 |
| - peer | 206 / 18,773† | 284 | 188 / 648† | 35 | 32 / 401 | 114 / 435 | 17 / 75 |
| - store | 229 / 17,860 | 701 | 346 / 1,428† | 51 | 49 / 527 | 221 / 1,022 | 40 / 278 |
| **Deep: all** | 282 / 16,034 | 1,333 | **196 / a miss** | 81 | 31 / 28,086 | 61 / 812 | 89 / 2,805 |
| Before the roll | 213 / 1,951 | 1,067 | 163 / 1,323 | 81 | 29 / 99 | 52 / 458 | 77 / 886 |
| - own cache | 150 / 586† | 972 | 153 / 761† | 81 | 29 / 99 | 47 / 305 | 71 / 413 |
| - peer | 340, once | 11 | 212 / 600† | | 20 / 28 | 117 / 180 | 105 / 451 |
| - store | 574 / 2,526† | 84 | 731 / 2,501† | 299 | 29 / 342 | 218 / 744 | 457 / 1,969 |
| The roll's 180 s | 3,456 / 18,582† | 266 | **23,983; 63 missed** | 81 | 16,810 / 29,058 | 245 / 992 | 602 / 6,870 |

All 15,606 deep digests were right. 20 requests of running VMs timed out in the roll, and so did one of the 16 comparisons of a whole sandbox. Before the roll, the deep agents used 5.9 CPU seconds for each GiB installed, as 0cb8704b did.

## Waves

Seconds until half, 90% and the last of the affected hosts had finished, and the shares of those hosts' cores up to the 90%.

| | 0cb8704b's last | Half | 90% | Last | Limit | Computing | Sending | Disk | Steal | Idle | MB/s in, out |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Wide: 6,017 idle timeouts in 10 s | 11.4 | 9.8 | 10.6 | 11.3 | 10.2 | 26% | 4% | 0% | 3% | 67% | 1, 1 |
| Wide: 65 hosts with 6,147 VMs are empty | 73 | 12.1 | 15.2 | 20.3 | 0.6 | 52% | 17% | 0% | 17% | 14% | 48, 12 |
| - `drained`; shares from 12 s | 99 | 15.2 | 18.3 | 25.5 | 3.1 | 24% | 11% | 0% | 9% | 56% | 33, 1 |
| - the other 367 hosts, until 15 s | | | | | | 44% | 8% | 0% | 5% | 42% | 11, 1 |
| Deep: 24 idle timeouts in 10 s | 13.1 | 16.7 | 23.3 | 31.0 | 9.3 | 20% | 4% | 1% | 14% | 61% | 98, 14 |
| Deep: 2 hosts with 25 VMs are empty | 88 | 40 | | 68 | 1.5 | 22% | 10% | 1% | 10% | 56% | 201, 124 |
| - `drained`; shares from 40 s | Over 175 | 62 | | 83 | 47 | 13% | 7% | 1% | 9% | 72% | 129, 72 |
| - the other 14 hosts, until 68 s | | | | | | 24% | 7% | 10% | 17% | 43% | 175, 39 |

What an idle eviction waited for, as means in ms:

| | Time to `idle` | 0cb8704b | Assignment | Freeze, capture | Upload | Pins or read-back | Record |
|---|---|---|---|---|---|---|---|
| Wide wave: fastest 90% | All: 699 / 1,726 | 695 / 1,745 | 27 | 4 | 264 | 1 | 387 |
| Wide wave: slowest 1% | | | 361 | 41 | 488 | 12 | 1,060 |
| Deep wave: fastest 90% | All: 7,813 / 26,191† | 803 / 9,638† | 156 | 3 | 370 | 6,321 | 76 |
| Deep: all 1,063 before the roll | 4,369 / 79,311 | 686 / 35,455 | 129 | 5 | 360 | 8,328 | 144 |

## Why the last were last

| The last | Cause |
|---|---|
| Wide returns, before the roll | Slower machines, with 15% steal instead of 2%. 86 of the slowest 99 hit their own cache. |
| Wide returns, in the roll | Busy hosts, with 18% idle time instead of 62%. 51 of the slowest 78 had moved, and their restores took most of the time. |
| Wide idle wave | Waiting for the deferred report, as before |
| Wide roll, empty and `drained` | **The source's one core,** which was 1% idle with 22% steal on the last host. 6,140 VMs migrated, each in about 0.8 s after a wait of 4 to 11 s for its turn. |
| Deep returns, before the roll | They had moved: 8 of the slowest 11. Their answers took 1.4 s, with 21% steal instead of 9%. 79 of the 84 returns from the store had changed hosts, against 49 of 424 on 0cb8704b. |
| Deep returns, in the roll | **Waiting for a slot.** All 14 of a typical host were taken, and the evictions of the roll's first minute waited 53 s for their read-backs. Some hosts' disks were 79 to 95% busy. |
| Deep idle wave | One read-back of 26 s |
| Deep roll, empty | The last host migrated 1 of its 13 VMs. The others were evicted, while its link carried 231 MB/s. |
| Deep roll, `drained` | The scrub ended 15 and 21 s after each host was empty, with a median bulk window of 6 instead of 2. |

## More load on the wide fleet

| Returns a second | 0cb8704b | Count | Time | Moved | Hosts busy | Marker GETs a second; on 0cb8704b |
|---|---|---|---|---|---|---|
| 70 | 74 / 285 | 9,834 | 78 / 303 | 0.3% | 28% | 870; 1,100 |
| 280, for 30 s | 120 / 398 | 8,402 | 88 / 460 | 3% | 38% | 1,230; 1,470 |
| 1,120, for 25 s | 240 / 4,724 | 27,988 | **1,436 / 27,747; 140 missed** | **71%** | 84% | 1,630; 5,320 |

The marker is no longer a limit, and no host turned `store_unreachable`. **The highest rate is a regression, whose cause is not traced.** The slowest 1% had all moved, to 42 hosts with 3% idle time, where their restores took 23 s.
A moved return downloads its sandbox, which may make further hosts look slow: hosts turned `unresponsive` 162 times, and `disk_stalled` 41 times. The [spreading of restores](returns-after-host-faults.md) and full slots are the other suspects.

Records were copied off the machines during the step of 280. All 1,446,368 wide digests were right, among them all resident pages of 3,888 sandboxes, and no request of a running VM failed.

## What remains

1. Repeat the wide run without the removed policy. The [other two](#the-code-without-that-cache-policy-on-16-hosts) have run.
2. An evicting VM holds its slot through its read-back, so a shortage of slots feeds itself. That caused the collapses of the deep run and the hard cases, also on 0cb8704b.
3. Without the removed policy, a cache of the live bytes will probably miss about as often as 0cb8704b's.
4. Trace why returns move at 1,120 a second.
5. A cached return's [own steps](cached-return-steps.md) did not get shorter.

The hard cases and the deep run used about 205 core-hours, and the wide run 175.

## The code without that cache policy, on 16 hosts

e7ce248b ran the hard cases and the deep run once, on other machines than 0cb8704b. Only this summary was kept, and not the runs' records.

| p50 / p99 | 0cb8704b | e7ce248b |
|---|---|---|
| An idle wave and a roll | 220 / 1,314 ms | 214 / 1,419 ms, with 40% more uploads |
| The roll with full-size sandboxes | 3.5 / 19 s | **11.8 / 29 s** |
| 16 times the load, p99 | 3.3 s | **3.8 s** |

Most other hard cases were better than the release's. None of 200,000 digests under faults showed a lost saved write or a wrong answer.

## The code without that cache policy, on one machine

`run_local.py` with `local-large.toml`, whose phases were shortened to 2, 5, 5 and 10 s, alternately on a 32-core machine. A phase has 22 to 74 returns, so its p99 is its maximum.
The hypervisor withheld 1 and 14 CPU seconds in the first pair, about 100 in the second and 320 to 549 in the third. No answer was wrong.

| p50 / p99 ms, three runs | 0cb8704b | ebf3604e |
|---|---|---|
| Steady | 57 / 145; 96 / 197; 96 / 275 | 67 / 206; 76 / 268; 79 / 222 |
| Idle wave | 55 / 209; 164 / 424; 124 / 301 | 65 / 211; 84 / 212; 93 / 1,618 |
| The roll's first 10 s | 79 / 272; 106 / 660; 201 / 997 | **104 / 1,081; 361 / 1,497; 588 / 2,608** |
| Hosts empty, s | 7.3; 7.4; 9.7 | 2.4; over 10; 7.8 |

**Returns in this overfull roll are slower in each pair, and that is not traced.** The first suspect is the drain's smaller reserve of slots, which raised the p50 in its own comparison too.
