# A hold does not keep an ended command: a migration loses its output, and `exec` exits with 1

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case is `agent/migration_loses_output_of_ended_command`.

**Harm:** the client prints about a third to three quarters of the output, then "no running or recently ended command has Pid(...)", and exits with 1. The command had exited with 0. A script cannot tell that 1 from the command's own. complete streams holds, since it is an error.

**Promise:** ("each byte once"); CHANGELOG, new templates "lose nothing"; configuration.md, exit code 3 "if it has lost input or output". e2b.md does state the limit of 16 MiB for ended commands.

**Trigger:** the command ends while its reader is behind, ended commands exceed 16 MiB, and a drain cuts the stream. Also seen with one slow reader and 20 later commands, once with a drain and once with a restart of the host's agent.

**It needs small send buffers:** the case sets `tcp_wmem` to 128 KiB in its namespace. With loopback's defaults (also at MTU 1500) all runs passed, presumably because the sockets hold the whole output.

**Runs:** 3 of 3 (6, 6 and 5 of 22 clients). `--control` and `--few-commands` pass.

**Former release:** has it too (2 of 22).

**Cause:** `crates/guest/guest-agent/src/process/table.rs:184` removes ended entries regardless of holds. `crates/sandplane/src/commands/exec.rs:212-213` maps only `data_loss` to exit code 3, and the continuation's error is `not_found`.

**Fix:** an ended command with a hold is kept and not counted, like a running one. Every reader now releases its hold, also after the exit code, and `CommandEvents` turns a continuation's `not_found` into `data_loss`. Ranking held commands last, without the release, was rejected: commands that were read to their end would have competed with the blocked reader's for 30 s.

**Test:** `ended_command_is_kept_while_it_has_a_hold_and_its_removal_is_data_loss` and `reader_repeats_the_release_of_an_ended_command` of the agent. Both failed first.

**Cost:** one more request to the guest for each command. The adapter sends it in the background; `session exec` waits for it, at most 1 s.
