# Regression: `session cp` from a slow pipe fails with the guest's timeout

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case is `agent/slow_source_times_out_copy`.

**Harm:** `producer | sandplane session cp /dev/stdin ID:file` exits with 3, "the guest has not answered within 60s", if the producer pauses for 60 s. The guest is healthy. No file is written, and the piped data is consumed. The error is visible; low severity.

**Promise:** configuration.md, `session cp` and `--timeout`; the error blames the wrong party.

**Trigger:** a pause of the source after its first 128 KiB. A pause before that passes.

**Runs:** 2 of 2 with `--timeout 5s`, 1 of 1 with the default (`--default-timeout`); the control passes.

**Former release:** passes (with `--timeout 5s`, which it ignored).

**Cause:** `crates/sandplane/src/commands/guest_agent.rs:83-95` (74597855) counts from the last chunk, also while the body waits for the local source.

**Fix:** the timeout does not run while the body's source is pending.

**Test:** the case, which is required.

**Cost:** none.
