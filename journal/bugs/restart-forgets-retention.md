# Idle sessions never expired after the replicas restarted (fixed)

A model that wrote none of the code found it with `lifecycle/restart_forgets_retention`. It needed a Raft snapshot, so 100,000 commands.

**Cause.** A record that is marked as unindexed is loaded without decoding, and the mark ignored the index of expiries.

**Fix.** A session with an expiry is never marked, and the loader corrects the marks of earlier snapshots.

**Cost.** Such records are decoded at a start.

**Test.** The state machine's test fixture now loads the state after each command and compares it, indexes included.
