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
