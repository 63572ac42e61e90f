# Ordinary commands failed in a guest

Known from the documents, and reproduced by a model that wrote none of the code.

## How it showed

`echo x >/dev/stderr` was denied, a `PATH` in `envs` had no effect, and `ulimit -n 65536` failed.

## Cause

Root owned the pipes. The SDKs run a login shell, whose `/etc/profile` replaces `PATH`. Commands inherited the kernel's initial
hard limit of 4,096.

## Fix

The command's account owns its pipes. The agent writes a script into `/etc/profile.d` that restores a requested `PATH`; editing
the Debian template's profile would have fixed no other image. The hard limit is 524,288, and the soft one stays 1,024 for
programs that use `select`.

## Tests

`requested_path_survives_a_profile_that_replaces_it`, `test_commands` in `examples/e2b` (the pipes and the limit need root), and
the cases `sdk/standard_streams_denied`, `e2b/login_shell_overwrites_path` and `e2b/open_file_limit`.
