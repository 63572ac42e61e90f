# Forks multiply their network policy

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** Two requests for 1,000 idle forks added 300 MiB to a follower, and `session list` exceeded its 64 MiB.

**Cause:** Each fork copied a policy of 130 KB, and a page was limited only in items.

**Fix:** Forks [share it](../size-limits.md), also in an image. A page ends after 8 MB of policies, and a router cuts the merged page at the lowest cursor.

**Test:** The case `region/forks_multiply_network_policy`, `forks_share_a_large_policy_in_memory_and_in_each_image` and `merged_page_ends_with_the_shortest_page_that_has_a_successor`.
