# Another user's create started a session's retention

Found by a model that compared each kind of use with each step of an expiry.

**How it showed.** A session with an idle timeout of an hour and a retention of 5 s was deleted 22 s after its last request, because capacity pressure had evicted it. After a drain, an E2B sandbox without `auto_resume` was deleted while it got a request every second.

**Cause.** A retention started with any eviction. Only `delete_on_timeout` had a stage that tells the timeout and an evict call from other causes, and a shorter retention overrode that too. The adapter could not tell those causes apart if the sandbox had a retention.

**Fix.** Every expiry has that stage. After an eviction that neither the timeout nor an evict call has caused, a leader counts the whole timeout, and the retention follows it. An evict call starts the retention at once. A session shows the stage as `is_timeout_running`, on which the adapter resumes it.

**Cost.** Such a session is stored for up to one more timeout. A change of the timeout now waits for the archive with a retention too, since a recovery must not revert it.

**Tests.** `retention_follows_the_timeout_unless_that_has_ended_or_is_cancelled`, `short_retention_does_not_end_a_timeout_that_a_leader_counts`; the cases `lifecycle/capacity_pressure_starts_retention` and `e2b/retention_deletes_drained_sandbox`. The monitor of `swarm` requires the timeout after an early eviction.
