# A slow peer could not overrule the leader

- **Found by** a model that wrote none of the code, with `store/slow_peer_read_kills_intact_session`: an intact session of 64 MiB became `dead` at 4 MB/s.
- **Cause:** each attempt had a fixed timeout of at most 16 s, and started the read again.
- **Fix:** the leader asks the peer each second whether it still reads, and the timeout counts from the last yes. A verdict on a large snapshot now waits for one whole read by a peer.
- **Tests:** `slow_peer_overrules_corrupt_reads_of_the_leader`.
