# `files.make_dir` on a full guest disk raises `RateLimitException`

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent. **Open.**

**Symptom:** The message names `No space left on device`, but the exception's type and its suffix tell the client to try
again later.

**Cause:** The guest agent maps `ENOSPC` and `EDQUOT` to `resource_exhausted`, which the Python SDK takes for a rate limit
in every RPC.

**Possible fix, not tried:** Another code for the file system's RPCs. Uploads need their status 507.

**Test:** The case `e2b/full_disk_reports_rate_limit`.
