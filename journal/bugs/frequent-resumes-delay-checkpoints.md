# Frequent resumes delayed checkpoints beyond `max_unsaved_age`

A model that wrote none of the code found it on real processes.

**Symptom.** Under hundreds of resumes a second, a Linux guest's writes stayed unsaved for 8 s, with a bound of 4 s.

**Cause.** Each new assignment abandoned the count of dirty pages and queued another in the VM, and a checkpoint starts only after a count.

**Fix.** The VM's task continues the interrupted count.

**Tests.** `qemu/frequent_resumes_delay_checkpoints`; `orderings/unsaved_age.rs` with `r23_signal_restarts_measurement`.
