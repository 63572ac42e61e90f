# Capacity pressure deleted a session 17 s into a timeout of an hour (fixed)

A model that wrote none of the code found it with `lifecycle/capacity_pressure_deletes_session`. Another client's create on a full host was enough.

**Cause.** An early eviction reused the kind of the idle eviction, which expiry took for a timeout.

**Fix.** Only a host's idle report is evidence. After any other eviction a leader counts the whole timeout again.

**Cost.** Such a session stays for up to twice its timeout.

**Test.** `eviction_with_another_cause_starts_the_whole_timeout_again`, and the planted bug `r42_early_eviction_is_timeout`.
