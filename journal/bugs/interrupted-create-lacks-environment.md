# An interrupted create left a usable sandbox without its `envs`

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

After a request timeout or a restart of the adapter, the sandbox was listed and ran commands with empty variables. A repeat with
the key could succeed without setting them. A variable over 128 KiB was accepted, and then failed every command.

## Cause

The three steps of a create ran in the request's future. The idle timeout marked the last one, but `connect` and `set_timeout`
also set it.

## Fix

The steps run in a task of their own. Until the timeout is set, `list` omits the sandbox, and `connect`, `get_info` and
`set_timeout` refuse it. Only sessions with the new label `e2b.staged` are treated so, which keeps older sandboxes usable.
Variables are validated before the session is created.

A session whose adapter died, and which has no key, [is listed later](killed-adapter-leaks-session.md).

## Tests

`incomplete_create_is_neither_listed_nor_usable`, `variable_that_would_fail_every_command_is_refused`, and the case
`e2b/interrupted_create_lacks_envs`.
