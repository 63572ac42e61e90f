# A zeroed `log-position` lets a restore confirm the former bucket

Found by a model that wrote none of the code, testing the fix of `lost-log-position-confirms-former-bucket.md`. It predates that fix.

**How it showed.** After a move, the only host's file was overwritten with zeros. A restore with the former bucket was confirmed, and the
rollback lacked a saved write. A second restore, with the right bucket, did not end within 35 s.

**Cause.** `read_log_position` takes a zeroed second copy for a first write that did not complete. Both copies are in one block of 4 KiB, so
one zeroed block erases both.

**Fix.** The first record is synced in a temporary file and renamed, so zeros always count as damage, and the host then blocks the confirmation. The copies stay in one block: they guard against a torn write, and the loss of both is refused.

**Test.** The case `operator/zeroed_log_position_confirms_former_bucket`.
