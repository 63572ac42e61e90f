# Bounding what one caller can cause

**Problem.** Five cases let one valid key exhaust or stall all replicas. Each limit counted items where bytes or work mattered. The options were compared by reasoning; only the chosen ones were built.

| Subject | Options | Choice |
|---|---|---|
| Log | Refusing before the commit helps only the checked routes, and an accepted request is as large. | Snapshots and purges also by bytes and by changed sessions. The limits grow with the state, so snapshots keep their share of the CPU. |
| Policies in an image | Referring to the previous record fails when the ids of two families alternate. Hashing the contents reads 130 KB for each fork. | The first record has the policy, and later ones its index, found by its address. |
| Policies in memory | A pointer in each packed record costs all sessions 8 bytes. | A session with a policy above 512 bytes stays unpacked. |
| Assignments | A page would omit a VM whose latest change is in a later page, while the host's applied index claimed its earlier change (R25, R37). Sharing within a message does not help distinct policies. | The update stays atomic, and its limit is that of a host's VMs: 1 GiB for 7,500 of the largest. Such a message still delays that host's heartbeats by its transfer time. |
| Replies to forks and batches | Refusing them would break valid requests, and a budget of bytes would let one slow reader hold it. | Sessions share their policy's lists, and a reply serializes each when the connection takes it. |
| Lists of idle sessions | An index costs memory and loading time for the most common state. Empty pages with a cursor would mislead earlier routers on ordinary data. | The record's first byte tells its state, and one scan at a time runs on a compute thread. |

## Binding tokens of a revoked key

| Option | Result |
|---|---|
| Raise the epochs of the tenant's sessions | Each rotation of a key would end every stream of the tenant, and that of a gateway key those of all tenants. |
| Record who has received a binding | The resume of an active session would need a commit. |
| **The token names its key, and hosts get the revoked ids with their assignments** | Chosen. It costs up to 17 characters in a token, and 10 bytes for each revocation in a registration. A lease's grant carries them, so a host that is cut off stops with its lease. |
