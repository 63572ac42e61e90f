# A repeated create reported an idle session without a snapshot

Found by `swarm` seed 2002823 at 90c3368c (`idle_without_snapshot`).

**Cause.** The session's first snapshot was recorded but not archived when its host was lost. Reads answer 503 in that state. A repeated create
that was waiting for the binding used a conversion without that check, as did `verify`.

**Fix.** That conversion is private, so every reply passes the check.

**Test.** `repeated_create_reports_no_idle_session_before_its_first_snapshot_is_archived`.
