# A partly applied `session write`, and a change whose result could not be printed, exited as refused

Found by a model that wrote none of the code, testing the CLI.

**How it showed.** The input of `session write` failed after 64 MiB had reached the guest. The command exited with 1, which means that nothing was
applied, and named no written bytes. With standard output on a full disk, an applied `session create`, `write` or `delete` exited with 1 too.

**Cause.** Only the errors of requests were marked as following an applied one, and local errors were not.

**Fix.** Those errors carry `RequestApplied`, and exit with 3. So do those of `template build` and of the `fleet` commands that change a host or the
local store; the first fix had missed `fleet throttle`.

**Tests.** `clients/partial_write_exits_as_refused` and `applied_change_whose_result_cannot_be_printed_does_not_exit_as_refused`.
