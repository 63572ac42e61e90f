# A rotation of the node token hung `session exec` (fixed)

A model that wrote none of the code found it with `agent/token_rotation_hangs_exec`: the next input never arrived, and the command never ended.

**Cause.** After a refusal, the CLI took the session's binding only if it had a later epoch, and a rotation changes the token within one. Each round of refusals
took over a second, so it counted as a request that a migration had cut, and restarted the limit of 20 s.

**Fix.** It takes the binding of the same epoch too, and only an unknown outcome restarts the limit.

**Tests.** The case, and `input_and_signals_arrive_while_the_output_is_blocked_and_after_a_token_rotation`.
