# Abandoned connects use up the connection limit

**Found by:** A model that wrote none of the code.

**Symptom:** After 600 connects to a server that drops SYNs, a guest without any socket could not connect for a minute.

**Cause:** Linux sends nothing when it gives up a connect, so each flow counted until its timeout of 60 s.

**Fix:** At the limit, a new SYN replaces the unanswered flow whose last SYN is oldest, if that is 3 s old. A guest that
still waits repeats its SYN.

**Test:** `abandoned_connect_does_not_count_against_the_limit`, and the case
`guests/abandoned_connects_exhaust_connection_limit`.
