# Commands exited with 0 after a failure, or rounded an offset

Found by a model that wrote none of the code, testing the operator's tools and the clients.

| How it showed | Cause | Fix |
|---|---|---|
| `fleet verify \| head` exited with 0 after a finding, and `fleet status` without a quorum | A closed output counts as success, and was reported first | The verdict comes first |
| A read or write of zero bytes succeeded for a missing session | It sent no request | It reads the session's record |
| `--offset 1.5` wrote at 1 | Sizes are parsed through `f64`, and truncated | Offsets and lengths are parsed exactly, and refused unless whole |

Capacities such as `--cache-size 1.1GiB` are still rounded, because working configurations use them.

**Tests.** `empty_transfers_and_closed_output_hide_no_failure`, `exact_size_is_never_rounded`, and the cases
`operator/closed_pipe_hides_failure`, `operator/empty_transfer_ignores_missing_session` and `operator/fractional_offset_is_accepted`.
