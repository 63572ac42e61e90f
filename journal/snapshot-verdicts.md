# Who may declare a snapshot corrupt

## Problem

A host that read the same wrong bytes five times reported the snapshot as corrupt, and the state
machine believed it. With one bit flipped in each ranged GET of one of three hosts, 20 of 20 intact
sessions were `dead` in under 4 s. Nothing cleared the flag, so a repaired object, a repaired template
and a bucket that had caught up revived nothing. The simulator's corrupt reads were independent, so
five equal ones never occurred.

## Options

None of the rejected options was built; they fail on the cases in the second column.

| Option | Result |
|---|---|
| More observations on the host, or agreement of two hosts | Moves the threshold. Two hosts behind one faulty proxy agree, and a cluster with one host cannot decide. |
| Never mark a session dead; always 503 | P4 says that an idle session is recoverable, and a VM would never learn that it must rewrite. |
| The replica that handles the resume verifies | The first design. Hedged resumes read three times, a host's report has no handler, and a verdict for a snapshot that an incremental one has just replaced needs a special case. |
| **The request is replicated state, and the leader verifies** | Chosen. One reader, one rate limit, and a new leader continues the list. |

## What the design had to get right

- **A request makes the snapshot `suspect` at once**, and no incremental snapshot is recorded on a
  suspect one. Otherwise an eviction could end between `fleet verify` finding damage and the leader
  confirming it. The cost is one unnecessary full upload if a suspicion is false and an upload starts
  before it is cleared.
- **Requests and verdicts are ordered by log index.** A verdict answers the requests up to the one that
  its read began after. A resume that follows a repair therefore never joins a read from before it, and
  a late duplicate of a verdict is void.
- **`incomplete` is a state of its own.** With `suspect` in its place, a confirmed verdict requests a
  rewrite, the rewrite is again partial, and the VM uploads without end.
- **A VM that has exited cannot rewrite**, so its last incremental snapshot is recorded as `incomplete`
  instead of being refused for ever.
- **Whole objects first, exact pages second.** One read of a template serves all requests that preceded
  it. Only after a mismatch does the leader read what a restore would, so that damage in a pack's index
  or in an overwritten page kills nothing.

## A gap that the promise check found

At first damage was recorded only for a session's saved snapshot. A running session that had never been
saved had nowhere to record a damaged template, so its eviction inherited the damage and destroyed the
only good copy (9 sessions in one run). A template now has a damage report of its own, which also
covers VMs that start later. An operator's report takes effect at once, because it causes only
rewrites. A host's waits for the leader's read, or one faulty host could make the whole fleet rewrite.

A coordinator whose own reads are corrupt can still give a wrong verdict. It is not permanent: each
resume verifies again, and no object of a corrupt snapshot is collected.
