# An extreme step of a recovery makes `apply` panic

**Found by:** That test, once it covered every command.

**Symptom:** An image at an index near 2^64, or with a host that lacks its current lease, stopped every replica. No client can send either.

**Cause:** The installation added to the index unchecked, and decoding did not check the lease.

**Fix:** Both are refused.

**Test:** `extreme_numbers_do_not_panic`. It now mutates logs in which every kind of command is accepted, and a new kind does not compile until it is listed.
