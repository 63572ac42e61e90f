# A hidden VM process counted as a verified exit

Found by a model that wrote none of the code, reviewing the code.

**How it showed.** In a unit test only. With `hidepid`, an agent that may not trace a VM cannot read
its files in `/proc`, and would have reported that running VM as exited.

**Cause.** A missing or forbidden `/proc/PID/stat` was taken for the absence of the process.

**Fix.** An exit then needs `ESRCH` from `kill(pid, 0)`. Otherwise the VM is unknown, and its session
settles by the lease.

**Test.** `hidden_process_has_not_ended`.
