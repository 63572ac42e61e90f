# Telling a late duplicate of a resume from a new one

A client hedges a resume, so an attempt can arrive after the call has returned. If the caller has evicted the session
by then, the attempt woke it. The first attempt can be the late one, and it knows nothing about what the hedge found.

| Option | Why not |
|---|---|
| The session keeps the ids of its last N resumes | N other resumes erase the id, and a burst of guest requests through a coordinator makes that many. It also adds N numbers to each of 200,000 records. |
| Keep ids for some time | A timer is no bound on a message's delay |
| Read the epoch first | An eviction keeps the epoch, so the duplicate is still current. It also costs every resume a linearizable read. |
| **The request names the latest eviction that it may undo** | Chosen |

Sessions already number their evictions, so the choice needs no state. A call starts with 0. A resume that would undo a
later eviction is refused with the current number, and only a call that is still open can send that number back. The
coordinator refuses from its own state, so a cold resume costs one more round trip and no commit. The state machine
checks again, which covers a stale follower and a delayed proposal. A resume of an active session costs nothing more.

Three details make it exact:

- A success carries the number too. The client rejects one that is below a number that another attempt has sent,
  because that attempt could undo the eviction after the call has returned.
- The last snapshot of an exited VM makes a session idle without an eviction, so it counts as one.
- For a request without the header, the coordinator fills in its own number for each proposal.

The simulator's monitor knows which calls have returned, and fails a run in which one of their attempts changes an epoch.
