# `session shell` truncates a long piped line, runs the rest, and exits with 0

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case is `agent/shell_truncates_long_input_line`.

**Harm:** a line above 4,095 bytes loses its end, and the shell executes the truncated command. The case's file gets 4,072 of 6,000 bytes. Exit code 0, no message.

**Promise:** complete streams (shell). The changelog now advertises piped input.

**Trigger:** plain use; the long line is the first of the input. A 9,000-byte line after `sleep 2` arrived intact (1 run).

**Runs:** 6 of 6 attempts in 2 runs; the control (3,000 bytes) passes 3 of 3.

**Former release:** has it too (3 of 3).

**Cause:** `crates/sandplane/src/commands/exec.rs:293` sends input at once, before readline has left canonical mode. Linux's line discipline discards what exceeds 4,095 bytes of a line, and the write succeeds.

**Fix:** without a terminal on its standard input, `shell` runs `bash -l` on pipes, as `ssh` does. The repeated Ctrl-D is gone.

**Test:** the case, which is required.

**Cost:** a piped shell is not interactive: it has no prompt, echo or aliases, and its standard error is separate.
