# Checking histories and generating load

All figures: stand-in processes, debug build, on a 32-core machine with a load average near 80. They
show that the tools work and are not benchmarks.

## What the checker searches

Problem: answers arrive out of order, a write with an unknown outcome may be applied late, and a
rollback rewinds to a point that no client sees. The check has to run live in every simulated seed.

| Option | Result |
|---|---|
| General linearizability search over concurrent requests | Not built. The guest reports `write_sequence`, so the order of acknowledged requests is known. |
| A set of possible values per page | Not built. It cannot check a digest, and accepts two reads that need different orders. |
| Replay by (`rollback_count`, `write_sequence`), with one candidate state per way to fill the gaps | Chosen. `sandplane check` took 0.15 s of CPU for 7,227 requests. |

Candidates grow factorially with consecutive unknown writes, so the loads read back after each one, and
the checker gives up on a session at 4,096 candidates and counts its answers as unverified. A candidate
is an interval map of content keys plus an undo log back to the last known save.

Wrong guesses:

- The random load first sent `allow_rollback` with the current epoch of healthy sessions. A late duplicate
  of such a request may roll back at any time, so no proxied answer could be attributed to a VM: 88 of
  1,540 answers were unverified in a run of `random-operations.toml`. With `allow_rollback` only on stale
  epochs or when required, 0 of 1,485 and 1 of 1,508 were (seeds 1 and 2).
- An old token is not known to be outdated once `GET` shows a newer epoch, because the host may not have
  applied it. Only a resume's 200, an answer under the new token, or the states `resuming`, `idle` and
  `unreachable` prove it.
- Deleting the sessions after a run made them `dead`, which excused a failed audit. The audit is now
  judged at the first delete.

## One verifier for both loads

The open-loop generator could keep its own version map. It would then need its own handling of unknown
writes and rollbacks, so it sends everything through the checker instead. Each session has its own lock,
large digests are recomputed off the I/O threads, and that time is subtracted from the latency.

## The schedule is computed before the run

A task per session costs memory for 200,000 sessions, and a wave that picks sessions by their real state
makes the load depend on the system. The planner instead builds a list of work periods from the seed,
and picks members of waves by the state that the list implies. A task exists only during a period.

- Starting every active session at the beginning of a period would cause a wave of its own one
  `idle_timeout` later. Sessions start at a random point of a cycle, and those that would have timed out
  early are evicted explicitly at that time.
- Popularity applies to the choice of returning sessions. Scaling the waits by popularity would change
  the distribution that the file states.
- A resume pinned to a host whose drain had just started waited for the undrain: 1,111 ms against a p90
  of 132 ms in `smoke.toml`. That measured the generator, so hosts are not pinned near their drain.
- There is no field for a host cache, because hosts have none. "Cold" means another host than the
  previous one.
