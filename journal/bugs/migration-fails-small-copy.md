# `session cp` of a small file fails in a migration

**Found by:** A model that wrote none of the code.

**Symptom:** It exited with 3 after a 409, although the host had refused the request.

**Cause:** Each file was streamed, so no upload could be repeated, and a host's 4xx counted as an unknown outcome.

**Fix:** A file of up to 128 KiB is read whole and repeated. A host's 4xx gives exit code 1.

**Test:** The case `agent/migration_fails_small_copy`.
