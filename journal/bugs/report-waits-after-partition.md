# A restore's report waited for an earlier one after a partition

Fixed. The reduced `heartbeat-partition` and `heartbeat-partition-one-way` had a cold resume of 803 ms, against a bound of 500, at bbe16dc8. It began 1.1 s after its host's lease was renewed.
The VM was restored in 93 ms, and the report of that was committed 673 ms later.

A host has one batch of reports open at a time, and repeats it at most every 2 s during an outage. Heartbeats find the end of a partition much sooner, so the leader placed a restore on a host whose
open batch still waited for its next attempt.

| Option | Verdict |
|---|---|
| A shorter repeat delay | Not built. Every host would send more during an outage, and a wait would remain. |
| Restart the batch when a heartbeat is answered again | Not built. On a link whose round trip exceeds the heartbeat interval every reply counts as such, so no batch would end. |
| **One more attempt beside the open ones, to the replica that answered** | Chosen. Both scenarios pass, and so do the other 19. |
