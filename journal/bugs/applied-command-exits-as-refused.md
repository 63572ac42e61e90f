# An applied `evict --wait` or `delete` exited as refused

- **Found by** a model that wrote none of the code, testing the CLI.
- **Symptom.** Exit code 1, "refused or could not be sent", for an eviction that outlasted `--timeout` and for a completed delete.
- **Cause.** The exit code described the command's last request, which was a read.
- **Fix.** A failed wait of `session evict` or `fleet drain`, and a `session write` that fails after its first part, exit
  with 3. A delete whose session cannot be shown exits with 0.
- **Tests.** `wait_that_times_out_does_not_exit_as_a_refusal`, and the case `clients/applied_command_exits_as_refused`.
