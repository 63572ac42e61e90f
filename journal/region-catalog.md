# How cells agree on tenants, keys and tags

**Problem.** The router copied differences once. Twelve cases on real processes showed lost, late and misdirected copies, and names that outlived their tenant.
The options below were compared by reasoning. Only the chosen ones were built.

## Ordering the copies

| Option | Result |
|---|---|
| Each copy carries cell 1's log index | Tags are copied with the tenant's own key, which could then forge the highest version. An import also lowers cell 1's index. |
| Each cell pulls the change before the router replies | No change could succeed without a connection between cells, which deployments did not need so far. The former copy would stay for cells of the previous release. |
| **Removals are recorded for good, and other writes name the target's generation, which the router raises first** | Chosen. It uses the former routes, so one procedure serves both releases. |

A write in transit has a generation that was read before its values. If that read preceded the fence, the write is void. Otherwise its values include the change.

The first fence of tags was an update without changes. The case that delays all tag updates then blocked the fence too, so it became a route of its own, which needs no read.

## Converging

A router has only a client token, and should not get more. The coordinators already share the operator token, so each later cell's leader runs the same copy every 5 s.
It reads both catalogs whole, which is linear in the tenants and keys. A copy removes nothing while cell 1 is imported and not yet synchronized, since its backup lacks later changes.
Builds are not copied that way: that still takes `cell sync`.

## What cell 1 lacks

The first copy undid such a tenant or key with the ordinary delete or revocation, which is recorded for good and spreads. Testers made it destroy valid ones in five ways:
after a change with `--cell 2`, two imports, a late read, a replay with a gap, and an upgrade. Each was a missing record that counted as evidence.

| Option | Result |
|---|---|
| Merge additions in both directions, like removals | Nothing is ever removed for its absence. But a cell of the previous release shows no revocations, and a key that was added with `--cell N` would open the whole region. |
| **Withdraw it at the target's generation, without a record** | Chosen. A wrong withdrawal is undone by the next copy. A router fences before it confirms a new key, which costs one commit in each later cell. |

An outdated read could still withdraw a confirmed key for five seconds. Returning `is_open` with the values fails for a 404. So a pass writes only if cell 1 was open, with one
`counter_floor`, before and after its reads. That costs each change one more pass of reads.

A later cell could have withdrawn a tenant on a direct delete. The records of its deleted sessions would then have looked like a former owner's, and blocked its return for a day. So it refuses.

## The names of deleted tenants

| Option | Result |
|---|---|
| Remove the builds and records with the tenant | The tombstones of its session ids must stay (R7), so the new owner would still get 410 for them. A late key would open the new tenant. |
| Store a later tenant under a derived name | A late key, and an E2B token of a former sandbox, name only the tenant, and would reach its successor. |
| **Never use a name again** | Chosen, as for session ids and keys. It breaks programs that create a deleted tenant again. |

## Not covered

- Until a cell's rules are at version 6, it records no removal of what it lacks, and has neither fences nor closed tenants.
- A router of the previous release sends no fence, and closes no tenant. The cells converge after its late copies, and a session that it leaves behind has no owner.
- Until then it also revokes or deletes what cell 1 lacks, since it cannot withdraw.
