# The refusals of a replica without a quorum keep no session

Open. Found by a model that tested the core on real processes.

**How it showed.** A follower reached no other replica for 25 s. A client that knew only that follower got 503 for each request, and the majority deleted its session after a timeout of 10 s (R42).

**Cause.** The follower queues a postponement, and cannot commit it.

**Options.** None was built. The majority cannot tell that follower from a dead one, so it would have to hold all deletions while any replica is silent. Without a limit, one dead replica stops all expiry until its replacement.
With one, a longer partition still deletes. A client that has every replica's URL reaches the majority.

**Test.** The case `lifecycle/isolated_replica_refusals_delete_session`, an expected failure.
