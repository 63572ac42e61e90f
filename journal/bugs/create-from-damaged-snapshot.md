# A create from a damaged named snapshot succeeded

- **Found by** a model that wrote none of the code, with `catalog/create_from_damaged_snapshot_succeeds`: 201 after `fleet verify` had reported it, and then a read that blocked.
- **Cause:** a named snapshot recorded no integrity, and a lazy restore reads only the working set.
- **Fix:** `fleet verify` and the verdict on a child mark the snapshot. A create from a marked one makes its coordinator read it with repairs, and an intact read clears the mark, so no controller rechecks it. Each create from a snapshot costs one more read barrier.
- **Tests:** `reported_snapshot_starts_no_session_until_it_is_intact`.
