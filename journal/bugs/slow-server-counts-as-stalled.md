# A server that read slowly counted as stalled

**Found by:** A model that wrote none of the code, testing the E2B adapter and guest ports.

**Symptom:** A server answered 200 and then read steadily at 55 kB/s. It got 3.5 of 16 MB, and the client got 200.

**Cause:** The only sign of progress was a frame that hyper took. Linux wakes a blocked writer when a third of its send buffer is free, which took
that server longer than the timeout of 10 s.

**Fix:** After 1 s without a frame, and then every 10 s, the agent adds its send queue and the server's receive queue from `/proc/net/tcp` and
`/proc/net/tcp6`. The upload has stalled only if two successive sums are equal, so a read of one byte counts.

**Rejected:** A smaller send buffer and `SIOCOUTQ` only lower the rate at which the bug appears, because the server's window opens in steps of at
least 64 kB. Failing the response of a stalled upload would break a server that answers and ignores the body.

**Cost:** A stall takes 11 to 21 s from the last frame instead of 10 s. As before, a server that reads nothing for that long after its complete
response does not get the rest.

**Test:** `early_success_is_incomplete_while_its_server_reads_buffered_data`, and the case `e2b/slow_server_counts_as_stalled`.
