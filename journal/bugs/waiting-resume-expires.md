# A session expired while its resume waited for capacity (fixed)

A model that wrote none of the code found it with `lifecycle/retention_deletes_session_of_waiting_resume`. The resume was sent 7 s before
`expires_at`, and got 410.

**Cause.** A refused resume changes nothing, so the retention went on.

**Fix.** A replica commits `PostponeExpiry` while a resume waits, and after one that fails for capacity, overload or a quota.

**Cost.** Up to four commits a second for each such session.

**Test.** `waiting_resume_keeps_its_session_from_expiring`.
