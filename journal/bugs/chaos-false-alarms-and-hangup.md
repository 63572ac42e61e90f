# `chaos` reported slow answers as violations, and left its processes after SIGHUP

- **Found by** a model that wrote none of the code, testing `chaos` under CPU load and with signals.
- **Symptom.** `node_not_ready` and `not_settled` for a cluster that an outside observer saw settled. Ten processes and a
  directory remained after SIGHUP.
- **Cause.** The checks gave each request 1.5 or 2 s, so a cluster that always answered more slowly never passed, although
  the bound is over 30 s. SIGHUP had its default action.
- **Fix.** Only the settling bound, which is unchanged, and the client's default timeouts limit those requests. `chaos`,
  `bench` and `demo` stop on SIGHUP as on SIGTERM, unless it is ignored.
- **Test.** `a_run_whose_terminal_closes_leaves_no_process_and_no_file`. The false alarm needs a starved machine, and has no test.
