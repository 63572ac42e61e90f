# Deleted data waited behind other collections

Found by two models that tested overload and the store.

**How it showed.** After the delete of 75,000 forks without objects, six further sessions kept their snapshots for over 30 s. Eight deleted sessions with 200 named snapshots each delayed others by 20 s. No problem was reported.

**Cause.** All changed sessions shared one queue, whose rounds each wait for their slowest collection.

**Fix.** There are three queues, each with its own rounds and limit: deleted sessions that have had a VM, sessions with more than eight borrowed manifests, and the rest. Within one queue the store still bounds the rate, so a wait of 30 s in the first two is the problem `collection_lagging`.

**Cost.** Up to 192 instead of 64 concurrent collections on a replica, and one more query of the replicas for each overview.

**Tests.** `backlog_of_forks_without_objects_delays_no_other_delete`, `slow_collection_is_a_problem_and_delays_no_other_delete`; the cases `overload/mass_delete_delays_collection` and `store/lender_delays_collection`.
