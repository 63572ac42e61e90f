# Tenants

## Problem

Every client token opened every session, and an E2B adapter had one key, so two teams needed two clusters. Ids are chosen by clients and never
reused, so a shared namespace would let one tenant detect (409, 410) and block another's ids.

## Where the owner is kept

| Option | Result |
|---|---|
| A `tenant` field in the record | Rejected without building it. Ids stay global, so choices reveal and block each other. A session that is rebuilt from a bucket listing or a VM has no record, so the manifest, the tombstone and the VM's files would each need the field. Each handler needs a check. |
| A hash of tenant and id as the stored id | Rejected: lists need a second index, and operators cannot read keys or logs. |
| The stored name `TENANT~NAME` | Chosen. Hosts, objects, tombstones and recovery are unchanged, released data is the default tenant's as it stands, and a tenant's list is a range of the existing map. |

`@` already separates fields in cache and tombstone names, `:` separates a tag, and `+` is a space in a query. `~` needs no escape in a URL and sorts
after every character of a name, so the default tenant's listing skips each other tenant in one step.

The name in a path is qualified before routing, and not by an extractor in each handler: a new route is then confined without its author knowing of
tenants. The segment must be percent-decoded first, or `north%7Es1` passes the check and is decoded by the handler. A test calls every route of the
OpenAPI document with both spellings. Names in bodies are checked twice, by the handler and in `apply`.

## Keys

The caller generates the key and sends its hash. A server-generated secret would make the request non-idempotent under the client's hedging, and would
need another route to copy a key to a second cluster. A revoked hash stays in the state, or a late duplicate of its addition would revive it.

A key is checked after a quorum read. Checking the replica's own state saves that read, but a replica that is cut off then accepts a revoked key: that is
the planted bug `r41_stale_replica_accepts_key`. The read's cost was not measured. Tokens from files do not pay it. Unknown keys need the same read, since
a key may be newer than the replica; they have their own limit, because anybody can send one.

## E2B

A guest request has a sandbox id and at most a sandbox token; a public port has not even that. So the id must name the tenant, within one DNS label
(hence 20 characters), and the adapter needs a credential for every tenant. An operator token there would expose drains and backups, hence gateway
keys. Tenants' sandbox tokens cannot derive from the adapter's client token, as the default tenant's do, because that tenant holds it and could forge them.

## Not built

Stored bytes for each tenant (shared packs have no single owner to charge), request rates for each tenant, and a lower I/O class on hosts for batch sessions.
