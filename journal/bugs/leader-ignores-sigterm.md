# A leader sometimes never exited after SIGTERM

Found by a model that wrote none of the code, testing rolling restarts of the replicas.

## How it showed

About once in 3,000 restarts, and more often on a busy machine, the leader handed over, logged `shutting down` and stayed
alive, answering 503. A restart script waited for ever.

## Cause

Storing the new leader's vote ends the handover, which stops the log's writer at that moment. If the writer dropped its
receiver between another thread's `reserve` and `send`, the change stayed in the channel. Its callback was neither called
nor dropped, so the Raft task never returned from the write, and the shutdown waited for that task.

The simulator cannot produce this: it switches tasks only at an `await`, and there is none between the two steps.

## Fix

The writer closes its queue and receives until the end, which waits for every reserved slot. It does so after a disk error
too. A timeout on the shutdown would have hidden the hang, and left it in place for every other caller of `Log::write`.

## Test

`change_that_is_queued_while_the_writer_stops_ends_its_wait` holds the slot across the stop. The case
`operator/leader_ignores_sigterm` needs thousands of restarts, so its pass proves little.
