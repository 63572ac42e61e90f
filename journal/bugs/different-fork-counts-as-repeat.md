# A different fork counted as a repeat

- **Found by** a model that wrote none of the code, with `store/different_fork_counts_as_repeat`: a fork of a subset of earlier ids gave 200, and a child without the later writes.
- **Cause:** only the parent and the existence of the ids were compared.
- **Fix:** the children's source has a hash of the request's body, 10 bytes in each stored record. A fork from before rules version 6 is compared with its children.
- **Tests:** `repeated_fork_equals_its_original`.
