# `session shell` hangs if the piped input has no final newline

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case is `agent/shell_hangs_without_final_newline`.

**Harm:** `printf 'touch x' | sandplane session shell ID` neither runs the last line nor exits. It prints one BEL per second.

**Promise:** CHANGELOG, "`shell` ends with a piped input"; the fix in 74597855 is incomplete.

**Trigger:** plain use.

**Runs:** 2 of 2 (30 s each), and 2 of 2 exploratory; the control exits with 0.

**Former release:** hangs too.

**Cause:** `crates/sandplane/src/commands/exec.rs:284-288` repeats Ctrl-D, which readline treats as delete-char on a non-empty line.

**Fix:** that of [the truncated line](shell-truncates-long-input-line.md).

**Test:** that bug's required case covers the same branch.

**Cost:** none further.
