# A backward step of the wall clock let a replaced VM answer after a pause

Found by a model that wrote none of the code, testing clock faults. It shifted the clocks of one host's processes with a preloaded library.

**How it showed.** A host without an RTC was cut off and paused, and only its wall clock counted the pause. Its session was rolled back on
another host. The paused host refused a read when it continued, but after its wall clock was set back by 10 minutes, the old binding
returned stale data and acknowledged a write. A step between the last grant and the pause had the same effect.

**Cause.** The [fix for pauses](paused-host-outlives-lease.md) compared the wall clock with a fixed deadline, so a backward step extended the lease.

**Fix.** Each reading of the wall clock and of the RTC is compared with `CLOCK_BOOTTIME`, and the backward steps are added back. Remembering
only that the deadline had passed would have missed the step before the pause. A decrease below 100 ms, or 2 s on the RTC, is not a step:
the readings are not simultaneous, and their errors would add up with each guest request.

**What remains.** A step and a pause with no reading between them are a pause that no clock has counted.

**Cost.** A lock and one more clock reading for each check of a guest request. A clock that is set back and then corrected looks like a step
and a pause, so guest traffic waits for the next grant, as after any forward step. In a partition those requests fail.

**Tests.** `replaced_vm_does_not_answer_after_a_backward_step_and_a_pause` and `replaced_vm_does_not_answer_after_a_pause_and_a_backward_step`.
The simulated RTC cannot step, so no test sets one back.
