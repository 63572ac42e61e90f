# A recovery reverted a confirmed timeout, which then deleted the session (fixed)

A model that wrote none of the code found it with `operations/recovery_deletes_extended_session`. The timeout was raised during a store outage, and
the replicas were lost.

**Cause.** Updates of the timeout and evict calls did not wait for the archive, since losing them had cost only a resume.

**Fix.** Their replies wait if the session has `delete_on_timeout`, or had it within the unarchived entries. Letting the first timeout after a
recovery only evict was rejected: the second would delete.

**Cost.** One archive write for each such call, and 503 during a store outage.

**Test.** The planted bug `r42_extension_precedes_archive`.
