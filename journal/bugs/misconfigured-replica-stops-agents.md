# One misconfigured replica made every agent exit

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** A replacement that listed only itself formed a cluster. All agents exited, and some registered
with it after their restart, so their sessions were lost for the real cluster.

**Cause.** An agent believed any one replica's `OtherCluster`, and registered with whichever replica answered first.

**Fix.** The answer fences an agent only from a majority of its URLs; before that it is a logged failure of that
replica. A ping gets it too, so that the foreign term cannot hide the real leader. A replica refuses a registration
if its cluster is too small to be a majority of the agent's URLs. `Register` has a new field for that.

**Tests.** `replica_that_forms_its_own_cluster_neither_stops_nor_takes_a_host`, and the case
`operator/misconfigured_replica_stops_all_agents`.
