# Eight failing verifications blocked all others

Found by a model that wrote none of the code, reading the verifier.

**How it showed.** The store denied the reads of eight sessions. The verification of a ninth never began.

**Cause.** Each failure held one of eight slots for 30 s, and was then first in the queue again.

**Fix.** A verification gives up its slot after 5 s of failures. Failed ones take turns behind new ones, in at most
four slots.

**Cost.** A store outage of more than 5 s restarts the verifications in progress once. Their retries
outlast 30 s, and have their own limits on requests and buffers.

**Tests.** `failing_verifications_take_turns_and_leave_slots_to_new_ones`; the case
`data/failing_verifications_starve_others`.
