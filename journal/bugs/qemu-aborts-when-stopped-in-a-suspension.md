# QEMU 7.2 aborts if a stop meets a request to suspend (open)

**Found by:** A model that was fixing suspended guests, reading QEMU's source.

**Symptom:** `invalid runstate transition: 'paused' -> 'suspended'`. QEMU alone, with firmware that requests S3 in a
loop, aborted within 17 stops in each of three runs. It was never seen with a Linux guest. It would be reported as a
crash, and need a rollback.

**Cause:** The main loop handles the request after the commands of its iteration, and a CPU can make it while `stop`
waits for that CPU.

**Fix:** None. Only root can suspend, and in a new template only after it has made `/sys/power/state` writable.
QEMU's later source allows the transition; no such release was run.

**Tried:** The same firmware, three runs each. All aborted within 242 stops.

| Attempt | Why it failed |
|---|---|
| `ICH9-LPC.disable_s3=1` | It hides S3 from the ACPI tables, but the register still makes the request. |
| `ICH9-LPC.s4_val=1`, to turn the request into a power-off | The request was still one to suspend. |
| `stop`, `cont` and `stop` in one write | The last `stop` has the same window. |

**Test:** The case `qemu/stop_during_suspension_aborts_qemu` is an expected failure. It runs QEMU alone with that
firmware: a Linux guest suspends about once a second, and the window is one iteration of the main loop.

**Rejected:** A check before the stop, such as for a disabled APIC, which only narrows the window. Stopping by a
migration, whose state has the same missing transition. Freezing the CPUs' threads first: one can be waiting for QEMU's
lock with the request. Hiding S3 from the guest, which then suspends to idle and cannot be woken.
