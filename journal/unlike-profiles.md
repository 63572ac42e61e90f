# Profiles unlike the reference

The resume path was tuned on one profile. The five files in `workloads/profiles` were written, each with a
roofline, before the model that wrote them read that path. Two things changed after their first run: three files now save the initial
data during the setup, and two have smaller empty disks, whose comparison took a minute. The rooflines did not change.

All figures are from stand-in processes on virtual machines with 8 AMD EPYC cores, with the files on one disk.
Each profile had its own machine. **Every figure is one run.** No run had a miss or a violation.

## Results

| Cold resume, p50 / maximum, ms | Resumes | Roofline | 0dd6cdd | 73b0b29 | With 88d4d24 | With 980301d too |
|---|---|---|---|---|---|---|
| `tool-calls` | 937 | 28 | 70 / 1,122 | 58 / 839 | 62 / 807 | 55 / 572 |
| `dataframes` | 13 | 773 | 2,129 / 3,451 | 1,812 / 3,061 | 1,497 / 2,955 | 1,466 / 3,199 |
| `database` | 42 | 113 | 806 / 1,291 | 573 / 1,713 | 480 / 1,467 | 356 / 717 |
| `remote-store`, stable | 18 | 250 | 483 / 1,395 | 351 / 692 | 360 / 624 | 346 / 647 |
| `remote-store`, changing | 18 | 620 | 2,930 / 5,833 | 1,353 / 1,929 | 1,235 / 2,122 | 1,259 / 1,844 |
| `batch-rollouts` | 192 | 180 | 1,199 / 1,785 | 977 / 1,253 | 830 / 1,194 | 1,001 / 1,354 |

Runs vary by about 20%. In the first round, `database` took 683 ms with 0dd6cdd and 674 ms with 9457e18, and
`batch-rollouts` 999 and 916 ms. `database` was then the furthest from its roofline, at 6.0 times.

In the next table, figures in parentheses are from 0dd6cdd. Dirty and live bytes are computed from the files and
compressed at their nominal ratios. Retained bytes are the size of the store's directory at the end of the load.

| | Eviction p50, ms | Roofline | Uploaded, MiB | Times dirty; goal 1.5 | Retained, MiB | Times live; goal 2 | Peak memory of an agent, MiB |
|---|---|---|---|---|---|---|---|
| `tool-calls` | 253 (443) | 140 | 164 (200) | 1.3 (1.6) | 965 | 1.2 | 546 (225) |
| `dataframes` | 957 (1,247) | 233 | 3,400 (2,400) | **2.2** (1.5) | 3,438 | 1.9 | 881 (529) |
| `database` | 346 (471) | 140 | 76 (69) | **3.0** (2.8) | 679 | 1.1 | 534 (432) |
| `remote-store` | 1,679 (3,191) | 670 | 204 (220) | 1.5 (1.6) | 600 | 1.6 | 401 (359) |
| `batch-rollouts` | 955 (1,159) | 112 | 963 (973) | 1.3 (1.4) | 1,606 | 1.3 | 1,002 (516) |

## Why `database` was slow

Its first answer cannot be predicted, so it faults in sequence until the background load has caught up.
There were 21 faults from the store in each resume, of 30 ms each. The roofline assumed that installs are free. They
run at about 0.6 GB/s, so the 416 MiB that download in 113 ms take 700 ms to install.

**The download waited for the installs.** Each read was decoded at once, so 256 MiB of buffers held only half of
the session. Without a cache, a fault also read a page from the store again that was in those buffers.
Downloads now stay compressed until the VM can take them, and faults look there first (88d4d24). Faults
from the store fell from 21 to 15. The cost is a second budget of 256 MiB, although the measured peak fell from 614 to 459 MiB.

**The bulk window closed on an idle store.** A log of its rounds showed one with 237 MB/s on connections that are
limited to 85 MB/s. That became the baseline, and the window stayed below 1 for over 3 s. The likely cause is
that a busy agent sees first bytes late, which shortens the bodies. The baseline now needs two consecutive rounds (980301d).
Faults from the store fell to 10. Jitter can still halve the window, and two fast rounds can still set a wrong baseline.

These variants ran on a shorter `database` with 18 resumes, on several machines. They show the first change, and are too
short to show the second.

| Variant | p50 / maximum, ms | Decision |
|---|---|---|
| 73b0b29 | 478 / 1,711 | |
| A cache of 10 GB | 575 / 1,402 | The missing cache was not the main cause |
| An allocator that never returns memory, because clearing new pages was a tenth of a profile | 545 / 1,771 | A wrong guess |
| Compressed downloads | 370 / 764 and 398 / 759 | Kept |
| Those, and a baseline of two rounds | 381 / 583 and 350 / 801 | Kept |
| Those downloads, and at least 16 reads for promoted VMs | 363 / 512 and 447 / 785 | No clear gain, and such VMs would not yield to a full store |

The two changes cost the reference profile no latency. `resume/changing.toml` went from 820 / 2,062 to 795 / 1,207 ms,
and `resume/background-loads.toml` from 163 / 371 to 163 / 273 ms.

## Still open

| Finding | What is known |
|---|---|
| `batch-rollouts` is now the furthest from its roofline, at 5.6 times | The working sets take 720 ms. Each restore downloads 34 MiB, background loads included, and needs 1.6 MiB of its own data for the answer. Agents and VMs use 14 CPU seconds for each GiB installed, uploads included. It was not profiled. |
| `dataframes` uploads 1.4 times as much as with 0dd6cdd | Its working set is no longer limited, and half of it changes at each return. The excess is about the copy credit that the first upload of each session earned, so a longer run should approach 1.5. That was not measured. |
| `dataframes` is bound after 536 ms, against 154 ms | The activation waits for that working set. The answer is earlier, but a small first request would be later. |
| `database` uploads 3 times its dirty bytes | Each page is written twice, with a checkpoint every 2 s. The bytes were not broken down. |
| `tool-calls` has a p99 of 492 to 678 ms, against 371 ms with 0dd6cdd | Before its setup included an eviction, the p99 was 136 against 155 ms. The cause is unknown. |
| `tool-calls` takes 65 CPU seconds in the three coordinators, for about 2,100 resumes and evictions | 0dd6cdd took as much. It was not profiled. |
| Agents use up to 2.4 times the memory of 0dd6cdd | |
