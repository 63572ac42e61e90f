# The recovery from an outage omitted missed resumes

**Found by** a model that wrote none of the code, comparing the tests of two releases.

**How it showed.** `outage_recovery_seconds` stayed within its bound if a resume never got an answer during the outage.

**Cause.** One miss of `combined` had waited for a partitioned host through six outages, and the measure was changed to skip every miss.

**Fix.** A miss counts as `request_timeout`, unless the resume was open when a fault of hosts began before that outage. It costs nothing.

**Test.** `miss_adds_to_the_recovery_unless_it_was_open_when_an_earlier_host_fault_began`.
