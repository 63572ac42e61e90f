# `fleet backup` downloaded the state several times, and timed out on a slow link

- **Found by** a model that wrote none of the code, testing the operator's tools with 200,000 sessions.
- **Symptom.** On 48 Mbit/s the command failed after 30 s and 175 MB; one copy of 35 MB takes 6 s.
- **Cause.** An attempt included the body, so the client hedged while data arrived, and each attempt timed out after 5 s.
- **Fix.** Only the wait for the head is hedged. One body is read, within `transfer_timeout`, and starts again on the next
  coordinator if it breaks or gets no data for `timeout`. The case now takes 7 s and one copy.
- **Cost.** A transfer that stalls is given up after 30 s instead of 5 s.
- **Tests.** `backup_is_transferred_once_unless_it_stalls`, and the case `operator/backup_times_out_on_slow_link`.
