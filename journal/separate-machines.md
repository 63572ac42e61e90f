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
