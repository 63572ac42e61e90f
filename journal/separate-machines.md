# The main job on separate machines

## The question

On one machine the main job's eight hosts, its store and its load share 32 cores, and use over 20 of them. Their files are on `tmpfs`, and a peer is
one loopback connection away. That run cannot say which part of its miss comes from the shared cores, and it hides two costs: a cache on a real disk, and
one link for each host that carries its uploads, background loads, migrations and peer reads together.

**Which step of a return is the largest once each host has its own cores, disk and link, and how far is it from the roofline of that link?**

The smallest cluster that answers it has one machine for each process of `workloads/resume/main-job.toml`: 8 hosts with 4 cores, a store with 8, the load with 4, and
3 replicas with 2.

## The first run, at d3c6a4d8

The file ran once as committed, on virtual machines with AMD EPYC cores and Linux 7.3. Their links are user-space tunnels that use the machines' own cores. One
connection to a host carried 211 MB/s from another host with a round trip of 1.5 ms, and 99 MB/s from the store with 2.7 ms. A host's disk wrote 427 MB/s. The store
kept its objects in memory and swap. Hypervisors withheld 2 to 25% of the hosts' CPU time, and up to half of the store's. All 823,242 answers were right, and two whole sandboxes were compared.

| Return, ms | Count | p50 | p99 | Binding, p50 | Answer, p50 |
|---|---|---|---|---|---|
| All that needed a new VM | 527 | 359 | 3,913 | | |
| Own cache | 355 | 279 | 1,485 | 151 | 124 |
| Peer | 2 | 310 | 479 | | |
| Store | 168 | 994 | 4,611 | 283 | 606 |
| During the upload | 600 | 69 | 1,360 | 22 | 43 |

The guess that separate cores would help was wrong: the hosts were idle for 30 to 70% of the time, and everything was slower.

- **The links decide.** A fault took 63 ms from a peer and 88 ms from the store, against 2 and 29 ms on an idle link. The guests' writes alone, which the load sends as requests, were 95 GiB,
  or about 45 MB/s for each host, and the hosts downloaded 75 GiB. A fault waits behind those in the same tunnel.
- **A peer rarely serves a whole return.** Peers sent 8.3 GiB and missed 1,855 reads, and one read from the store decides a return's time.
- **Drains took 83 to 138 s**, so they overlapped, and evictions took 2.6 s at p50 and 52 s at p99. Only one VM migrated.
- The working set took 172 ms on average of a restore's 192 ms. The VM's creation took 15 ms, the manifest 14 ms, and a fault from the cache 3.8 ms, 29 times in a return.

## The second question

Since that run, hosts postpone the install of cached packs, keep returning sessions in a cache that is slightly too small, and hold bulk reads from a peer during a first answer. One machine
then shows no return from the store, but its links are free. **Do those changes remove the queueing on real links?** The same 13 machines answer that.

## The second run, at bbe16dc8

One run of the whole file, on 13 new machines. One connection carried 179 MB/s between hosts with a round trip of 2.6 ms, and 95 MB/s from the store with 3.7 ms. The store's hypervisor withheld 45% of its CPU time, and it
swapped out 18 MB/s. All 823,242 answers were right, no request was missed, and two whole sandboxes were compared.

| | d3c6a4d8 | bbe16dc8 |
|---|---|---|
| Returns that needed a new VM: count; p50 / p99, ms | 527; 359 / 3,913 | 352; 271 / 13,585 |
| Own cache | 355; 279 / 1,485 | 277; 226 / 1,410 |
| Store | 168; 994 / 4,611 | 72; 2,537 / 25,300 |
| During the upload | 600; 69 / 1,360 | 775; 73 / 12,578 |
| Eviction, p50 / p99, s | 2.6 / 52 | 2.6 / 77 |
| Drains, s | 83 to 138 | 166 to 331 |
| Downloaded; uploaded, GiB | 75.0; 27.3 | 26.9; 36.8 |
| A fault from the cache; a peer; the store, mean ms | 3.8; 63; 88 | 2.5; 346; 363 |

**The answer is no.** The median and the downloads fell, and the tail is worse. The runs had different machines, so they are no controlled comparison, but the uploads are a count: they rose by 35% with a third fewer evictions.

The likely mechanism, which no run has isolated, is a loop. The store takes fewer bytes than the workload dirties, so drains overlap, and up to four of the eight hosts take no session. The other caches are then far too small,
their hosts compact to 1.5 times the live bytes, and that uploads still more. Compacting for the cache helps when the shortage is small and the uplink has room; it should stop while uploads queue. That was not built.

The roofline of a return from the own cache on these links is the one-machine figure and about five round trips, or 120 ms at p50. A peer needs 56 ms more for 10 MB, and the store 26 + 105 ms.
