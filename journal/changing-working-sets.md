# Returns with a changing working set

## The workload

`wave.toml` had two changing sessions, and 2 or 3 of their returns in a short run. A p99 needs 1,000. A full-size cycle costs an estimated 10 s of CPU, so four a
second do not fit 32 cores. `main-job.toml` keeps the working set, its changes and the store, and quarters the private data and the writes.

A return to the previous host was counted as a cache hit whatever it read. The host now reports a fault that misses its cache. That showed that 21 to 23% of the returns are not served by their
own cache, with 3 GiB for 8 sessions on average. [Obsolete pages overfilled the caches](cache-retention.md#why-a-fifth-of-the-main-jobs-returns-read-the-store). The p99 of 200 ms needs 99% hits,
so this rate decides the main job's p99 before any tuning of faults does.

The file's waits have a median of 9 s and sigma 0.6, against the profile's 86 s and about 2.1, and no session is busier than another. It was not run with the profile's waits, whose tail no run of minutes reaches.
The nearest figure is the simulated [`full-caches.toml`](cache-retention.md), in which 60% of the returns read the store, with 164 / 321 ms. e5be025f lacks the file, and its runs read this one.

## Where the time goes

Stand-in processes: three runs of 100 s at f39b5342, and the [three runs](../docs/benchmarks.md#the-main-job) of 220 s at eafb80ea. Phases are means over all restores; binding and first answer are medians of returns from the own cache.

| Step, ms | f39b5342 | eafb80ea | Modelled floor |
|---|---|---|---|
| Create the VM, beside the manifest | 6.7 to 8.0 | 5.9 to 6.8 | 0 |
| Working set | 38 to 49 | 23 to 26 | 7 |
| One fault from the cache; their number for each restore | 1.7 to 2.2; 34 | 1.2 to 1.4; 28 | 0.2 |
| One fault from a peer; from the store | 11 to 17; 41 to 50 | 3.2 to 4.5; 34 to 41 | 1; 25 |
| Binding | 54 to 61 | 40 to 45 | 14 |
| First answer | 93 to 100 | 61 to 66 | 34 |
| All returns, p50 / p99, median run | 175 / 983 | 106 / 241 | 61 / 164 |
| Returns from the store, % | 21 | 1.2 to 3.4 | |

The own cache's p99 of 221 to 258 ms now decides the main job's. Its 28 sequential faults take a third of a median return. One earlier run of 130 s, before cached disk pages were [deferred](restore-cost.md), had 19 faults and 106 / 203 ms;
the runs differ in length too, so that does not isolate the change. The remaining returns from the store were not traced. The scrub makes 92 to 96% of the downloads, 34 to 44 GiB; probably the 12% of the cache that it keeps unpinned hold the sessions that return next.

A profile of returns from the own cache at 90c3368c, with its read-back, has BLAKE3 at 14%, zstd's decompression at 11%, and wakeups and task switches at about 15%.

## Built, and not merged

| Change | Idea |
|---|---|
| Runs | A cached fault installs the missing pages of the next 256 KiB in one read, instead of one frame and a read-ahead |
| Split runs | A fault from the store also reads the run's parts in up to three other packs, and later faults wait for those reads |
| Hold | Background installs wait for 50 ms without a fault, at most 250 ms |
| Slots for each device | The working set's disk pages install beside its memory |

| Measure | Without | Split runs only | All four |
|---|---|---|---|
| Simulated `changing.toml`, 120 s, seeds 0 and 1: p50, ms | 428, 460 | 428, 425 | 471, 460 |
| p99 of about 55 returns, ms | 672, 847 | 773, 983 | 689, 937 |
| Processes, own cache, 13 returns, test profile at a load average near 100: p50, ms | 610 | | 548 |
| Faults for each of those returns | 36 | | 32 |

"Without" already lacks the read-ahead. None of this shows a gain beyond the noise, and it was not measured on an idle machine. The guess that most runs cost several cached faults was
wrong: the background load installs most of a run before the guest needs it. Split runs repeat an [earlier attempt](prediction.md#two-more-attempts-at-the-changing-working-set), with the same result.

## Not tried

- lz4 for working sets saves about 1.1 s of CPU for each GiB, but a working set is 6% of what these restores install.
- Prestarted VMs save at most the 3 ms by which the create outlasts the manifest.
- Each restore installs all private data, also when the cache has it. That is most of the host's CPU time, and leaving pinned pages uninstalled is probably the largest step. It was [built later](restore-cost.md).
