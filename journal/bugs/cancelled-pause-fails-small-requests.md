# Small requests that race with a pause fail

**Found by:** A model that wrote none of the code.

**Symptom:** Of four concurrent writes, about one got 502 in each pause, and half of those were applied.

**Cause:** The adapter resumed the sandbox for the first refused request. The new epoch aborted the others in their grace
period.

**Fix:** Before a request resumes an evicting sandbox, the adapter waits up to 5 s for its own open requests to that
sandbox, except event streams. A resume by another adapter or client, or a `connect`, still aborts them.

**Test:** The case `agent/cancelled_pause_fails_small_requests`.
