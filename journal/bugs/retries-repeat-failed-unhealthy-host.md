# Retries of a restore repeat an unhealthy host that has failed it

Found by a model that wrote none of the code, testing the [preference for healthy hosts](rollback-retry-prefers-unhealthy-host.md).

**Symptom.** Three healthy hosts and one of two `disk_full` hosts had corrupt reads. Six resumes got 503, each last from that
`disk_full` host. A resume that named the other one succeeded. c97bc77b succeeds with the second resume; bfd9cb08 also fails all six.

**Cause.** When the only unlisted host was unhealthy, `choose_next_host` preferred a listed healthy one, and cleared all of `failed_hosts`.
The request's fourth placement then no longer knew which unhealthy host had failed. With four healthy hosts, no placement was left.

**Fix.** Placement never clears `failed_hosts`. Once every healthy host is listed, a request's first three placements try those again, and
the fourth takes an unlisted host of any health, or else the one with the oldest failure. The leader does not move that placement from a
`disk_full` or `write_denied` host to a listed one. A host that it leaves for a listed one is listed too, so a hung host blocks no other.

**Rejected.** Clearing only the healthy hosts does not help with four of them. Ordering the first placement by age too would send all
sessions that failed in one store outage to the same host.

**Cost.** If a store fault ends between the third and the fourth placement of a retry, the session can start on an unhealthy host.
If more than 64 hosts fail, retries can still miss a host.

**Tests.** `each_retry_starts_on_healthy_hosts_and_retries_keep_reaching_every_usable_host`,
`hung_host_does_not_take_the_last_placement_of_every_retry`; the cases `data/retries_repeat_failed_unhealthy_host` and
`data/faulty_hosts_precede_low_space_host`, also with `--slow-reads`. The cases of the earlier fixes in this code still pass:
[one faulty host](faulty-host-blocks-rollback.md), [four failing hosts](four-failing-hosts-block-placement.md),
[four faulty hosts](four-faulty-hosts-block-rollback.md) and the preference for healthy hosts.
