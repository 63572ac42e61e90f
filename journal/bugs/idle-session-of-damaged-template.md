# Idle sessions ignored the damage of their template

Found by a model that wrote none of the code, testing the data path.

**How it showed.** `fleet verify` reported a damaged template. Its idle sessions stayed `idle` and `intact`, and a
guest's read of the damaged page blocked.

**Cause.** A report of the damage changed only the sessions with a VM.

**Fix.** After each confirmed report the leader reads the template's idle sessions one at a time, and requests a
verification of each that cannot be restored.

**Cost.** One read of each such session and of the template pages that it uses. A session that needs a damaged page
is `dead` until the object is put back, even if its guest would never touch the page.

**Rejected.** Marking all sessions in the command that reports the damage: a million records in one transition, and
all of them ahead of later verifications.

**Tests.** `idle_session_dies_with_its_template`, also with its planted bug; the case
`data/idle_session_of_damaged_template`.
