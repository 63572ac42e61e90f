# Prediction and tiers

## Problem

The prediction was one first answer, cut at 72 MiB. On traces of a real guest it missed a third of the needed
private pages when the command changed; the pages touched in four periods covered 90 to 100%. A created VM's
prediction was its last accesses, which its writes displaced, so a first resume took 3 s. A working set of
400 MiB took 5 s. With a small cache every VM installed its whole template.

Roofline of the reference profile, modelled: 315 / 637 ms (p50 / p99) for a changing working set. Of its 38 new runs,
7.6 are anywhere in 1.7 GiB, and a guest faults on them one at a time. Nothing predicts those, so they cost 7.6 store
latencies. A working set that was never read costs all 725 MB at link speed, 610 ms.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Size of a working set | No limit for pages that two first answers read; 128 MiB for one observation, which is what the coordinator's 16 pack locations cover | No limit at all: one large command would delay the next activation and be copied for nothing |
| Earlier first answers | In the working set only if answers recur | Always: a drifting set would grow 1.6 times with pages that never return (calculated) |
| First resume | The created VM's last reads, and the template's working set | Its last accesses: writes displace the reads |
| Later tiers | Packs by touched share, read whole | Page-exact reads: a period's 1,700 read runs are 1,700 requests |
| Layout | Writes are dense already; compaction separates touched pages | Copying touched pages: twice a period's dirty bytes |
| Byte target | Copies stop at half of the pages that the session has saved | None: a test with a new set at each resume would copy twice its captures |
| Small memory | Requested at once when the manifest arrives | With the manifest: more pack locations for each of 2,000,000 sessions. Not measured. |
| A template's working set | Recorded by its build | Learned from sessions: a cold host has learned nothing, and one tenant's accesses would shape another's timing |
| Templates in the cache | Admitted by restore count, up to half of the cache | Least recently used: each miss copies a template |

## Results on stand-in processes

`sandplane bench --workload workloads/resume/NAME.toml` on 8 cores, d7dbb1a against ce82b13 with 2f59152. One run
each. Cells are p50 / maximum in ms; with 12 to 104 samples, no p99 is significant.

| Workload | Before | After | Note |
|---|---|---|---|
| `first` | 3,471 / 6,302 | 147 / 215 | 95 store faults each, then none |
| `first-unread` | 3,926 / 5,028 | 3,649 / 4,240 | Waits for the install of nearly everything |
| `working-set-400mib` | 5,417 / 8,055 | 1,336 / 2,068 | 760 ms is the working set's load and install |
| `working-set-4mib` | 89 / 131 | 84 / 159 | |
| `stable` | 140 / 213 | 135 / 238 | |
| `changing` | 931 / 1,304 | 906 / 1,484 | **No gain:** the newest packs already loaded first, and only the last period's writes predict this workload |
| `changing-cached` | 416 / 986 | 428 / 885 | No gain |
| `many-templates` | 188 / 678 | 182 / 532 | 140 MiB downloaded for each restore, then 51; 368 MiB installed, then 101 |

A second seed, against e8c1748 on a noisier machine: `first` 4,516 / 9,991 and 217 / 575; `many-templates`
182 / 470 with 150 MiB, and 173 / 701 with 75 MiB. Its tail is not reliably better.

### Two more attempts at the changing working set

p50 in ms for seeds 1 and 2. The simulator has pages of 16 KiB.

| | Processes | Simulated, 0.65 GB/s | Simulated, 3.7 GB/s |
|---|---|---|---|
| Neither | 954, 719 | 458, 565 | 395, 485 |
| A fault also reads the following addresses from two other packs (1f272b1) | 797, 752 | 470, 577 | 384, 475 |
| That, and tiers that start with the manifest after a misprediction (53c609b) | 768, 696 | 444, 527 | 377, 477 |

The early start gained in five of six pairs, and stays. The adjacent reads were a wrong guess: later writes do split a
run over packs, but the store faults stayed at 14 to 17 for each resume. With the cache they cut the faults from
76 to 51, and moved the p50 from 309 to 295 ms on processes, but from 90 to 120 ms in the simulator. e8c1748 removes them.

### What remains, and the install rate

At 9457e18, which sends urgent reads twice. Simulated cells are ranges over three seeds of about 180 resumes; the
others have one seed, and first resumes 12 samples. The simulator ran without the reads of adjacent pack indexes,
whose scaled size collapsed the bulk window and nearly doubled the p50.

| p50 / p99, ms | Target | Processes, p50 | Simulated, 0.65 GB/s | Simulated, 3.7 GB/s |
|---|---|---|---|---|
| `changing` | 400 / 800 | 748, 672, 768 | 371–484 / 754–864 | 340–420 / 714–808 |
| `changing-cached` | p99 150 | 187 | 103–194 / 228–315 | 59–97 / 117–140 |
| `first` | p99 1,000 | 116 | 101 / 204 | 88 / 137 |
| `first-unread` | p99 1,000 | | 2,300–2,396 / 2,550–2,572 | 930–989 / 1,523–2,081 |
| `stable` | 100 / 200 | 108 | 88 / 156 | 75 / 126 |
| `working-set-4mib` | | | 55 / 88 | 52 / 77 |
| `working-set-400mib` | | | 1,137 / 1,271 | 622 / 987 |

- The cached gap is the install rate.
- The changing gap is **not** shown to be. A faster install gains 30 to 65 ms in the simulator, which then meets the target
  for one seed and misses it narrowly for two. Processes are twice as slow as the simulator: they take 16 store faults of 39 ms, on
  8 cores that installs keep busy at 7 s for each GiB. That cheaper installs close this difference is a guess.
- A working set that was never read misses its target at both rates.

## A real guest

`templates/debian/measure.py` with 20 resumes, three times, old and new side by side on a machine with a load average
near 55. The first pair compares d7dbb1a with ce82b13, and the others with e8c1748. Medians in ms.

| | Before | After |
|---|---|---|
| First resume: resume call and first answer (one sample) | 1,723; 1,502; 1,487 | 1,021; 954; 1,052 |
| Its faults | 71; 28; 70 | 2; 1; 1 |
| Faults of any resume | 10; 13; 10 | 2; 2; 2 |
| First answer | 499; 476; 559 | 472; 495; 520 |
| Command after it | 1,181; 1,657; 1,417 | 1,051; 1,105; 1,288 |
| **Resume call** | 236; 226; 329 | **298; 296; 402** |
| Memory mapped by the first answer, MiB | 12 | 25 |

The resume call is about 65 ms slower. The build finds the template's working set in QEMU's page tables, where the
kernel maps up to 15 neighbours with each page. That doubles it, and the driver counts preloaded neighbours as read, so
sessions keep them. Exact tracking needs a memory backend without fault-around.
