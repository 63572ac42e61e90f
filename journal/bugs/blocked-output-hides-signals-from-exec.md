# `session exec` ignored signals while its output was blocked (fixed)

A model that wrote none of the code found it with `agent/blocked_output_hides_signals_from_exec`: behind a pager, Ctrl-C and SIGTERM did nothing.

**Cause.** One task wrote the output with blocking calls, and forwarded signals and input.

**Fix.** The writes run on a blocking thread, one at a time, so the reader still slows the command.

**Tests.** The case, and `input_and_signals_arrive_while_the_output_is_blocked_and_after_a_token_rotation`.
