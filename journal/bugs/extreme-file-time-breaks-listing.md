# One file's modification time made a listing undecodable

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** `files.list` failed in both SDKs for a tmpfs directory with a file whose time was out of range. It was seen once, and there is no case.

**Cause:** The agent sent years before 1, or null. Protobuf's timestamp has the years 1 to 9999.

**Fix:** The time is clamped to that range.

**Test:** `modification_time_stays_within_the_years_that_the_sdks_decode`.
