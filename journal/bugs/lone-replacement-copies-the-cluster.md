# A replacement that listed only itself could take a copy of the cluster's state

Found by CI, in which `replica_that_forms_its_own_cluster_neither_stops_nor_takes_a_host` failed once after it had
passed in every earlier run. On a loaded machine it then failed in about one run of ten.

**How it showed.** The replacement never became ready. In other runs it answered an agent with the real cluster's id, claimed
that the log was lost, and the agent exited. In the simulator it held the real cluster's commands.

**Cause.** Replicas told clusters apart by a group id, which a new cluster has only after its first election and commit.
Until then the replacement accepted the real leader's appends if their term was higher. It became that leader's
follower without a floor, and copied the state and the ids. As the only voter of its own membership, it would elect
itself as soon as the heartbeats paused: a second leader of the same cluster. The comparison of the members was made
only by the replica that asks for a floor, and a lone replica asks nobody.

**Fix.** Each message between replicas names the sender's members, and a receiver with others refuses it. That replaces
the comparison in the floor query. It costs four bytes a message.

**Test.** `a_replacement_that_lists_only_itself_gets_no_entry_of_the_cluster`.

**A wrong first attempt.** That test passed without the fix in 20 seeds, because the simulated disk was too fast and
the real leader's term was 1. It needs slow syncs and one earlier election.
