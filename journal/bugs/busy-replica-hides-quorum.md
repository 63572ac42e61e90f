# `fleet status` reported a lost quorum when the other replicas were busy

Found by CI: a change elsewhere altered the timing of `overview_of_a_replica_that_is_cut_off_is_used_only_if_there_is_no_other`.

**Cause.** After the view of a replica that was cut off, the client asked each other replica once. It took a 429 for no answer.

**Fix.** It repeats a request that got 429, until the call's timeout.
