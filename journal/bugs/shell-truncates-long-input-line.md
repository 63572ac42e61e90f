# `session shell` truncates a long piped line, runs the rest, and exits with 0 (open)

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `agent/shell_truncates_long_input_line`, is expected to fail. No fix was tried yet.

**Harm:** a line above 4,095 bytes loses its end, and the shell executes the truncated command. The case's file gets 4,072 of 6,000 bytes. Exit code 0, no message.

**Promise:** complete streams (shell). The changelog now advertises piped input.

**Trigger:** plain use; the long line is the first of the input. A 9,000-byte line after `sleep 2` arrived intact (1 run).

**Runs:** 6 of 6 attempts in 2 runs; the control (3,000 bytes) passes 3 of 3.

**Former release:** has it too (3 of 3).

**Cause (read, not proved):** `crates/sandplane/src/commands/exec.rs:293` sends input at once, before readline has left canonical mode. Linux's line discipline discards what exceeds 4,095 bytes of a line, and the write succeeds.

**Suggested fix:** if stdin is no terminal, run the shell on a pipe without a pty, as ssh does. That also fixes `shell_hangs_without_final_newline`, and needs no repeated Ctrl-D. Otherwise fail on such a line.
