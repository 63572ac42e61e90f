# A return waited for the whole drain of its VM

**Found by** a model that wrote none of the code, measuring returns during a slow drain. The read-back made it much worse.

**How it showed.** A live VM on a draining host answered nothing until it was uploaded and read back. On the main job that took the
p99 of a return during an upload from 31 ms to 29 s, and that of a cold resume from 202 ms to 38 s. Every slow sample of a reduced run
was a resume that waited for a draining host, or a period that began late behind one.

**Cause.** No resume could cancel an eviction on a draining host, so that the drain would end. A resume even ended the pre-copy.

**Fix.** After 1 s a resume cancels the eviction as on any host, and marks the drain as deferred. The host continues the pre-copy and
the read-back while the VM serves, and then reports `DrainReady`. Only the eviction that follows is irrevocable. The rounds and the
parents are counted across returns and evict calls, so the drain still ends.

**Cost.** A client that returns during a slow drain is interrupted twice, and a resume on a draining host can return that host. The
read-back of a deferred drain dates from its first eviction. Rules version 4 has one more report.

**Rejected.** Returning the binding of an `evicting` session: it does not help a VM that is frozen, and changes what a 200 means.
Deferring at once: a small VM would be interrupted twice for nothing.

**Two wrong first attempts,** both found by `fleet-roll-full`. Without pre-copy rounds the VM froze again after 1 s, although its last
upload could not start before the interrupted one ended. And the read-back read all of that interrupted upload, which made the roll
outlast its scenario. The simulator also ended an eviction's span at the return, which hid that from `wave_seconds`.

**Tests.** `returns_are_served_during_a_slow_drain_and_do_not_keep_it_from_ending`,
`returns_to_a_draining_host_neither_await_nor_restart_the_read_back`, and the case `latency/return_during_slow_drain`. `swarm` catches
`r27_deferred_drain_never_continues`.
