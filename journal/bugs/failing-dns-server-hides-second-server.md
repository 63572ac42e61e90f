# A failing DNS server hides the others

**Found by:** A model that wrote none of the code.

**Symptom:** If the first server answered SERVFAIL or REFUSED, the second got no query.

**Cause:** Any reply was final, and a TCP stream always went to the first server.

**Fix:** SERVFAIL, NOTIMP and REFUSED fail only their attempt, over both transports, and each server gets at least one. A
name that fails everywhere now costs three queries.

**Test:** `query_goes_to_the_next_server_after_a_failure`, and the case `guests/failing_dns_server_hides_second_server`.
