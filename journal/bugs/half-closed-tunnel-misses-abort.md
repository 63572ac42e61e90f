# The guest misses the abort of a half-closed tunnel (open)

Found by a model that wrote none of the code, testing the fixes for tunnels.

**How it shows.** After the server has shut down its direction, a cut upload looks complete. Reclaimed tunnels stay open in the guest,
until the 4,096th fails and resets a healthy one; with a template of 9804ebf, the 255th.

**Cause, from reading.** `yamux` sends nothing when a half-closed stream is dropped.

**Not tried yet.** An explicit abort message for a stream.

**Test.** The cases `e2b/cut_upload_looks_complete_after_server_shutdown` and `e2b/reclaimed_tunnels_break_channel`.
