# A delete ignored the `generation` in its body

Found by a model that wrote none of the code (`region/snapshot_delete_ignores_generation_in_body`, which is its test).

**How it showed.** A delete with an outdated `generation` in its JSON body removed the later snapshot of that name, with 204.

**Cause.** [The same bug](delete-ignores-epoch-in-body.md) had been fixed in the handler of sessions only.

**Fix.** The deletes of sessions, snapshots and tenants, and the router's, share the extractor `DeleteQuery`, which refuses a body that differs from the query.
