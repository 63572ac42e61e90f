# Tokens from before the upgrade outlive their revoked key

**Open.** The expected failure is `e2b/token_from_before_upgrade_outlives_revoked_key`.

**Found by:** The model that made [tokens end with their key](sandbox-token-outlives-revoked-key.md).

**Symptom:** A binding token and a sandbox token that a key had received from 0cb8704b still worked after the upgrade and the key's revocation.

**Cause:** Tokens name a key only from the switch of the rules on, because the nodes of 0cb8704b refuse such tokens. Nothing records who has received an earlier one.

**Workaround:** An eviction or a migration ends a session's binding tokens. A new gateway key ends the sandbox tokens of all tenants but the default one,
and a new client token of the adapter ends those.

**Options,** of which none was built:

| Option | Why not |
|---|---|
| Refuse tokens without a key after the switch | Every open SDK client would fail at the switch, since none calls `connect` again. Operators and client tokens also receive such tokens. |
| Refuse them in a tenant that has revoked a key since the switch | This should work, at the cost of the other keys' earlier tokens. Adapters and hosts would have to learn that state of each tenant. |
