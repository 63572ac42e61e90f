# Calibrating the fleet simulator

`docs/testing.md#scenarios` describes the model, and [Earlier benchmarks](earlier-benchmarks.md#calibration) has the calibration. Real processes ran on virtual
machines with 8 vCPUs of an AMD EPYC and files on tmpfs. A single simulated figure is seed 0.

## The problem

With 15% of a working set changing, real processes took 533 ms and the fleet simulator 104 ms. A page stood for
32 MiB, so a working set was one run and rarely changed. A transfer took one share of the store although it stood for
16 connections, and installs were free. With those two charged, and nothing else changed, the cold p50 of the reduced
`fleet-roll` was 859 ms instead of 150, and 738 ms with fine pages. The old model had hidden that background loads
saturate the store.

The roofline: faults need pages of about one run, 128 KiB. A sandbox then has 13,800 pages in 216 packs, and the 50,000
restores of a full-size run would be 11 million requests, about 300 million events and 100 GiB.

## Options

| Option | Result |
|---|---|
| Correction factors on the coarse model | Rejected: they would not follow a change of the scheduler or the prediction. |
| Fine pages for the working set, coarse ones for the rest | Rejected by calculation: the first minute reads 1,700 runs anywhere, and the engine's byte limits cannot tell the two kinds apart. |
| Fine hosts beside coarse ones on one store | Not built. The measured hosts would then depend on the coarse hosts' bulk windows, which get a sixteenth of the samples. |
| **A reduced fleet with only fine pages, after the coarse full-size run** | Chosen: 32 hosts take 3 minutes and 4.3 GiB. It has about 170 stable cold resumes, and a burstier store than 800 hosts. |
| A coarse read as 16 to 22 weighted connections | Kept for uploads and eager reads. A background read is one connection, or the bulk window could not fall below 16. |

Cold p50 / p99 of `fleet-roll` with 32 hosts on one build, in ms: 157 / 292 with pages of 32 MiB, 118 / 217 with 8 MiB,
and 103 / 184 with 128 KiB. At full size 8 MiB took 11.6 minutes and 6.5 GiB, so the scenarios keep 32 MiB.

## Artefacts that the finer model exposed

| Artefact | Effect | Change |
|---|---|---|
| Fewer idle sessions, to save memory | 29% of the stable returns found a cache, instead of 10% | The schedule stays, and unused sessions have no data |
| Preloaded sessions had no earlier period | Every changed run was anywhere in the data | One upload for each period, with the real access log |
| Those uploads had no clean pages, and one VM id | The working set stayed scattered: 380 ms instead of 150 | Both added |
| `range_bytes` served as a stored and as an uncompressed size | Decoding jobs of 3.4 MiB instead of 1 | Separate settings |
| A scaled index is as long as its pages, but was free | The bulk window stayed at its floor; `changing.toml` took 669 ms instead of 417 | `prefetches_indexes` is off in scaled runs |
| A warm-up without latency | Hosts learned a hedge delay of 5 ms and an impossible baseline rate | Working-set reads have their latency |
| Coarse template packs of 1 GiB | One slot of the window was 16 connections | Packs of 128 MiB |

## Rates

| Setting | Before | Measured | How |
|---|---|---|---|
| `guest_rate` | 1,500 MB/s | 1,000 | A running VM answers for 24 MiB in 26 ms. `openssl speed` hashes 1.2 GB/s there, so SHA-256 is four fifths of it. |
| `install_rate` | None | 700 MB/s | `cached.toml` installs about 25 MiB in 33 ms, and `first-unread.toml` 1.8 GiB in 2.6 s |
| `vm_create_time` | 4 ms | 8 | The `create_vm` phase |

Those two files therefore confirm the model less than the others do. The compression rates were not measured again.

## The changing working set is still too fast

`changing.toml` takes 757 ms on processes and 417 ms simulated, with 28 and 26 faults for each resume.

| Guess | Test | Result |
|---|---|---|
| The machine's 8 vCPUs are saturated | One session instead of three | Wrong: 730 against 422 ms |
| The same, in the model | 4 slow cores and installs at 450 MB/s | 568 ms |
| Writes are 8 long runs | Their real number | 420 ms. Downloads rise from 57 to 88 GB, against 80 GB on processes. |
| Pages of 128 KiB hide runs that span packs | The real writes, and pages of 32 KiB | 514 ms, with 42 faults |
| The rest | Real pages in the simulator | No result: one session had taken 29 GiB after 6 minutes, and I stopped it. |

Coarseness thus explains about a quarter of the gap. The rest is not established. Two costs are not charged: planning the
tiers of a fragmented manifest, and the guest's share of the VM's one thread.

## The stable row of `fleet-roll`

Cold p50 / p99 in ms with 32 hosts and fine pages. The median is 3 ms of control path, 28 ms in the guest, and a restore
that the install rate bounds. The p99 is a working set at its limit of 64 MiB: 96 ms of installs and 67 ms in the guest.

| Variant | Seeds | p50 | p99 |
|---|---|---|---|
| Hedges after the median first byte; installs at 1 GB/s | 4 | 102 to 108 | 164 to 189 |
| Each urgent read sent twice; the same | 4 | 92 to 96 | 155 to 176 |
| **The present defaults: sent twice, 700 MB/s** | 10 | 99 to 107 | 190 to 210 |
| The same with 100 hosts | 2 | 97 to 98 | 203 to 206 |
| `range_bytes` of 512 KiB | 5 | 96 to 105 | 189 to 201 |
| Installs at 1 GB/s | 3 | 92 to 95 | 161 to 207 |
| Installs at 1.5 GB/s | 3 | 89 to 92 | 155 to 163 |

The first two rows precede the fix of the indexes, so their hosts loaded less in the background. Smaller ranges gain
about 2 ms on the same seeds for twice the requests, and were not adopted. The guest's read path has at most 5 ms to give.
