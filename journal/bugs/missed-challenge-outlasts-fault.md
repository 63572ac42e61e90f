# Hosts stayed `store_unreachable` after the cluster had moved to their bucket

Found by a model that wrote none of the code, testing the fix of `node-uses-copied-bucket.md`.

**How it showed.** The hosts had the new bucket before the replicas, and missed a challenge. After the replicas were corrected, the hosts
stayed `store_unreachable` for 10 minutes, and `fleet status` exited with 1.

**Cause.** Only a later challenge or that timeout cleared the miss, and a host with a recorded address gets no challenge.

**Fix.** A miss counts only under the store id that the host had at the lookup. A host that still has a copy lacks the new id's marker.

**Cost.** None.

**Tests.** `missed_challenge_ends_with_a_move_to_the_hosts_store`; the case `operator/missed_challenge_outlasts_fault`.
