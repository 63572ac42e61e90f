# A long partition made nodes forget that a link was slow

Found by a model that wrote none of the code, testing the fixes for slow links.

**How it showed.** At a round trip of 3 s, VMs froze after a partition that ended 17 s before their lease.

**Cause.** A failed measurement reset the connect timeout to 2.5 s. After the partition every connect failed until the one
measuring socket's SYN, which was backing off, got through.

**Fix.** A failed measurement keeps the timeout. A fast connect still resets it.

**Tests.** `failed_measurement_keeps_the_timeout_of_a_slow_link`, and the case `core/partition_on_slow_link_expires_lease`.
