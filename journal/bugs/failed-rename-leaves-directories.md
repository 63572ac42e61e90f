# A failed rename leaves the parents of its destination

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** A rename to `missing/..`, to a new directory in `/dev/shm`, or into the source through `other/..` fails, and leaves new empty directories. The first two give the code `internal`.

**Cause:** `move_entry` in `crates/guest/guest-agent/src/files/mod.rs` creates the parents before `fs::rename`, and does not remove them after an error.

**Fix:** Open. Before creating a parent, refuse with 400 a destination that has `..` after a missing component, or whose nearest existing ancestor is on another mount.

**Test:** The case `e2b/failed_rename_leaves_directories`.
