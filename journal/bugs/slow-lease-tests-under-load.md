# Two lease tests fail beside CI's other steps (cause inferred)

`leases::late_grants_keep_guests_running` and `leases::late_replies_complete_a_registration_and_reports` failed in three of four full runs of CI, one of them on
an otherwise idle machine. Both delay each request to the coordinators by 2.2 s under a lease of 12 s. In the one log that was read, the host's lease expired.

They passed alone, with 10 tests at a time, and in all four runs of `.ci/cpu-load`. Lowering the priority of the simulations did not prevent the failures.

The logs show heartbeats that reach the leader in bursts up to 8 s apart, also while the injected delay is zero, although the same nodes restore a VM in 22 ms. So the
time is lost in the proxies, which ran on the test's only thread, in a process that forks for every node of 30 tests. They now have their own threads, with the same delay.
The stall was not reproduced outside CI, so CI still runs these tests after its concurrent steps.
