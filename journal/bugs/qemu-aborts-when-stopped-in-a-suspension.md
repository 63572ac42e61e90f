# QEMU 7.2 aborts if a stop meets a request to suspend

**Found by:** A model that was fixing suspended guests, reading QEMU's source.

**Symptom:** `invalid runstate transition: 'paused' -> 'suspended'`. QEMU alone, with firmware that requests S3 in a
loop, aborted within 17 stops in each of three runs. It was never seen with a Linux guest. It would be reported as a
crash, and need a rollback.

**Cause:** The main loop handles the request after the commands of its iteration, and a CPU can make it while `stop`
waits for that CPU.

**Fix:** A host refuses a QEMU before 10.0, and the scripts unpack the 10.0.2 of `bookworm-backports`, which survived 10,992 stops
of that firmware. No release between the two was run, so none is accepted. `template build` still accepts 7.2, because it freezes
no user's guest; that also lets a test save a guest with it.

The newer `stop` also pauses a suspended guest, whose status then no longer shows the suspension. The driver therefore follows the
`SUSPEND` and `WAKEUP` events, and still wakes a guest before it saves it.

The machine type stays `pc-q35-7.2`. A template, a paused guest and a running one of release e5be025f with QEMU 7.2.22 kept their files and
processes under 10.0.2 (`qemu/guests_of_qemu_7_2_resume`).

**Tried with 7.2:** The same firmware, three runs each. All aborted within 242 stops.

| Attempt | Why it failed |
|---|---|
| `ICH9-LPC.disable_s3=1` | It hides S3 from the ACPI tables, but the register still makes the request. |
| `ICH9-LPC.s4_val=1`, to turn the request into a power-off | The request was still one to suspend. |
| `stop`, `cont` and `stop` in one write | The last `stop` has the same window. |

**Tests:** `host_refuses_qemu_7_2`, `guest_that_qemu_7_2_saved_resumes`, and the case `qemu/stop_during_suspension_aborts_qemu`. It runs QEMU alone with that
firmware: a Linux guest suspends about once a second, and the window is one iteration of the main loop.

**Rejected:** A check before the stop, such as for a disabled APIC, which only narrows the window. Stopping by a
migration, whose state has the same missing transition. Freezing the CPUs' threads first: one can be waiting for QEMU's
lock with the request. Hiding S3 from the guest, which then suspends to idle and cannot be woken.
