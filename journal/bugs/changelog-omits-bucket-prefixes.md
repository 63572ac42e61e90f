# The upgrade steps omitted three prefixes of the bucket

Found by a model that wrote none of the code, testing upgrades from 9804ebf.

**How it showed.** The changelog lists what a bucket policy narrower than the shipped one must allow. A policy that followed it
denied the coordinators' writes to `replicas/`, `stores/` and `restores/`.

**Cause.** Three fixes each added a prefix, and none of them extended the list.

**Fix.** The list names them, and says that coordinators delete there. The shipped policy already allowed them.

**Test.** None: the fault was in a document.
