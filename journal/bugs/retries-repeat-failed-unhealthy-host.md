# Retries of a restore repeat an unhealthy host that has failed it

Found by a model that wrote none of the code, testing the [preference for healthy hosts](rollback-retry-prefers-unhealthy-host.md).

**Symptom.** Three healthy hosts and one of two `disk_full` hosts had corrupt reads. Six resumes got 503, each last from that
`disk_full` host. A resume that named the other one succeeded. c97bc77b succeeds with the second resume; bfd9cb08 also fails all six.

**Cause.** When the only unlisted host is unhealthy, `choose_next_host` prefers a listed healthy one, and clears all of `failed_hosts`.
The request's fourth placement then no longer knows which unhealthy host has failed.

**Open.** Untried: in that branch, remove only the healthy hosts from `failed_hosts`.

**Test.** The case `data/retries_repeat_failed_unhealthy_host`.
