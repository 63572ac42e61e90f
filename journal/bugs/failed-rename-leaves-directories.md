# A failed rename leaves the parents of its destination

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** A rename to `missing/..`, to a new directory in `/dev/shm`, or into the source through `other/..` fails, and leaves new empty directories. The first two give the code `internal`.

**Cause:** `move_entry` in `crates/guest/guest-agent/src/files/mod.rs` creates the parents before `fs::rename`, and does not remove them after an error.

**Fix:** If the destination's parents are missing, a move to a path with `..` after a missing directory, or to another device, is refused before anything is created. Removing the directories after the failure was rejected, because a concurrent `make_dir` may have acknowledged one. A move that fails for another cause, such as a busy source or a second mount of the same device, still leaves them.

**Test:** `refused_move_creates_no_directory`, and the case `e2b/failed_rename_leaves_directories`.
