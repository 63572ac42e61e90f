# Connections of uneven speed collapsed the bulk window

- **Found by** a model that wrote none of the code, on 16 separate hosts: an empty host scrubbed at a tenth of its link, with a median window of 1.1. `limits/uneven_connections_stall_scrub` repeats it.
- **Cause:** each round that was 15% slower than the best two consecutive rounds ever seen halved the window.
- **Fix:** a moderate slowdown must last, and its decrease is undone unless it raises the speed ([design](../uneven-connections.md)).
- **Tests:** `connections_whose_speed_alternates_do_not_collapse_the_window`, and the unit tests of `io/congestion.rs`.
- **Cost:** beside the background loads of a full store, a resume takes about 1.2 times as long as alone, instead of 1.14 times.
