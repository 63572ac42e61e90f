# A zeroed `log-position` lets a restore confirm the former bucket

Found by a model that wrote none of the code, testing the fix of `lost-log-position-confirms-former-bucket.md`. It predates that fix.

**How it showed.** After a move, the only host's file was overwritten with zeros. A restore with the former bucket was confirmed, and the
rollback lacked a saved write. A second restore, with the right bucket, did not end within 35 s.

**Cause.** `read_log_position` takes a zeroed second copy for a first write that did not complete. Both copies are in one block of 4 KiB, so
one zeroed block erases both.

**Open.** Untried: create the file with a rename after its first sync, so that zeros always count as damage, and put the second copy in
another block.

**Test.** The case `operator/zeroed_log_position_confirms_former_bucket`, an expected failure.
