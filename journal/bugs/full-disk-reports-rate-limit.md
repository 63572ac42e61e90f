# A full guest disk was reported as a rate limit

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent.

**Symptom:** `make_dir` raised the exception that tells a client to retry later.

**Cause:** The SDKs read the code `resource_exhausted` that way.

**Fix:** The code is `out_of_range`, for which they raise a plain error with the message. The status stays 507.

**Test:** `full_disk_has_no_code_of_a_rate_limit` and the case `e2b/full_disk_reports_rate_limit`.
