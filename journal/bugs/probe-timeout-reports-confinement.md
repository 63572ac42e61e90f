# A timeout of the QEMU probe is blamed on the confinement

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** One QEMU of the probe stalls for 60 s. The host exits with `cannot confine QEMU (name any further file ...): timed out`.

**Cause:** `probe_qemu` (`crates/vm/vm-qemu/src/driver.rs:59`) blames the confinement for any error if a second, unconfined probe succeeds.

**Fix:** A timeout is reported as a failure to start QEMU.

**Test:** The case `qemu/probe_timeout_reports_confinement`.
