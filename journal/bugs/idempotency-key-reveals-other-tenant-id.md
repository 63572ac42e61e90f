# An idempotency key reveals another tenant's sandbox id

**Open.** The expected failure is `e2b/idempotency_key_reveals_other_tenant_id`.

**Found by:** A model that wrote none of the code, testing the clients.

**Symptom:** Two tenants with the same `idempotency_key` get the same digits in their sandbox ids. One thereby reached the other's public port.
Tokens still protect commands, files and all other ports.

**Cause:** The id is a hash of the key under the cluster's id, which every tenant can read.

**Options,** of which none was built: adding the tenant's name to the hash would pass the case, but anyone could still compute the id. A secret is needed,
and each that an adapter has can be rotated, after which [a repeat creates a second sandbox](key-rotation-duplicates-sandbox.md). A fix needs
a permanent secret for each tenant that all cells share.

That secret would be a new command, a copy between cells and a record in the store, since an import of an earlier backup must not replace it.
A random id with the key in its metadata needs no secret, but each create would list all sessions, and concurrent repeats would create two.
