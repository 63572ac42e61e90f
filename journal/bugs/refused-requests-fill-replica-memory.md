# Refused requests fill the replicas' memory and disks

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** 500 refused tag requests of 1 MB added 505 MiB of memory and 462 MiB of files to each replica.

**Cause:** The log was compacted only after 100,000 entries.

**Fix:** It is [also compacted by bytes and by work](../size-limits.md). A request names at most 2,000 tags.

**Test:** The case `region/refused_requests_fill_replica_memory`, and `few_large_or_costly_commands_are_compacted_also_while_a_peer_is_down`.
