# A migration hangs a container's connection

**Found by:** A model that wrote none of the code.

**Symptom:** A reader in a guest's nested network namespace got no error after a migration. A connection from there to the
guest's own address was aborted instead.

**Cause:** The guest's init listed only the main namespace, and took each other peer for external.

**Fix:** A peer is external only if its route has the network card's source address. Init finds the translated connections
in the connection tracking table, and visits the other namespaces only if there are any. Judging those by their routes was
rejected, because a service address that is translated inside the guest looks external. It needs a new template, and a
kernel with `/proc/net/nf_conntrack`.

**Test:** The case `agent/migration_hangs_container_connection`.
