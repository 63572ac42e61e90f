# Slow faults left read-backs 1/64 of a connection

A model suspected it of a slow roll on 16 hosts, whose returns took 11.8 / 29 s (p50 / p99) against 3.5 / 19 s for 0cb8704b. **That roll was not repeated, so the cause of its figures is unproven.**

**Symptom.** In the simulator, beside the faults of 16 hosts on a link of one connection, a read-back took 560 s. Its VM keeps a slot meanwhile.

**Cause.** The [limit that follows slow faults](../slow-store-link.md) applied to all bulk reads, with pauses of up to 8 s between two. A read-back also waited behind a background load that was in such a pause.

**Fix.** While that limit leaves their queue less than one read, read-backs use a queue of their own with one, or with the congestion window if that is smaller. The read-back takes 36 s. The scrub holds no slot, and stays limited.

**Cost.** Read-backs take more of a slow link. In seed 0 of `scenarios/slow/link.toml`, returns take 0.15 / 1.63 / 2.90 s (p50 / p90 / p99) instead of 0.13 / 1.30 / 2.86 s, and at most 58 sessions are `evicting` instead of 93.

**Test.** `lazy/io_scheduler.rs` with `io_faults_limit_read_backs`.
