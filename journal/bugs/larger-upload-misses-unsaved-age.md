# An upload of under half of `max_unsaved_age` missed it

A model that wrote none of the code found it on real processes.

**Symptom.** A write whose upload took 12 s was lost 32 s after its acknowledgement. After an outage of 90 s, the next checkpoint waited another 30 s.

**Cause.** The schedule trusted the previous upload's duration. After a short one it left a quarter of the age, and after a long one it paused, whatever had made it long.

**Fix.** A checkpoint starts at half of the age, and never pauses. [The alternatives and the cost](../unsaved-work.md).

**Tests.** `lifecycle/larger_upload_exceeds_max_unsaved_age`; two tests in `orderings/unsaved_age.rs`; `r23_age_omits_upload_time` in `swarm`.
