# The repeat of E2B's `delete_snapshot` removed a template

Found by a model that wrote none of the code (`store/repeated_snapshot_delete_removes_template`, which is its test).

**How it showed.** A tenant's snapshot and template had one name. The first delete removed the snapshot, and its repeat the template.

**Cause.** E2B has one route and one namespace for both, and the adapter tried one after the other.

**Fix.** The adapter refuses a name that has both, with 412. Refusing the second name at its creation was rejected: existing clusters have such pairs, and a
public template can get the name of any tenant's snapshot.

**Cost.** One of such a pair must be deleted through Sandplane's own API.
