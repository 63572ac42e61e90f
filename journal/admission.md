# Admission by class

**Problem.** A replica had one limit on open API requests. A resume of a session on a draining host held
a permit for as long as its upload took, up to minutes, and its client hedged it to every replica. In the
congested roll about 6,150 of 8,192 permits were held that way, and with a limit of 5,000 unrelated
resumes got 429: a cold p99 of 3.3 s against 170 ms. On real processes, 100 waiters and a limit of 100
refused the resume of an idle session.

## Options

| Option | Result |
|---|---|
| A larger limit | Each request holds a descriptor, so the limit follows the open-file limit. It only moves the wave size at which resumes fail. Not built. |
| Answer 202 during a drain wait | Changes the API for every client, and slow restores would still hold permits. Not built. |
| A second limit for waiters that refuses new ones | Every cold resume waits for its restore, so 8,192 slow waits would again refuse a fast one. A refusal after the commit could not be a 429 either. Not built. |
| **Release the permit at the first wait, and displace an old waiter at the limit** | Chosen. A wait of 100 ms is never the oldest. |

In `tests/admission.rs`, with a limit of 8, the unrelated resume takes under 200 ms beside 7 and beside 24
waiters. With the planted bug `waiting_request_keeps_permit` it takes over a second beside 8.

- Duplicates are displaced first. Otherwise the hedges of one client, or 1,000 clients of one session,
  could displace the only request of another session.
- A forwarded guest request cannot be displaced, because its outcome would be unknown. It has its own class.
- The permit is in a task-local. Passing it through every handler to `wait_for_session` would have touched
  nine signatures, and a handler that forgot it would have kept the fault.
- The classes get fractions of `--max-requests`, so that together they stay below the open-file limit.
  The fractions are a judgement, not a measurement.

## A wrong guess

I expected duplicates to be rare enough that each could commit its refused `Resume`. The client then began
to repeat an unanswered resume every second, so that a lost reply costs little. For 6,000 waiters that
would have been 6,000 commands a second. A replica whose state already shows the drain now waits first,
and commits afterwards.

`docs/deploy.md#sizing` has the throughput under three times the capacity.
