# Two lease tests fail beside CI's other steps (open)

`leases::late_grants_keep_guests_running` and `leases::late_replies_complete_a_registration_and_reports` failed in three of four full runs of CI, one of them on
an otherwise idle machine. Both delay each request to the coordinators by 2.2 s under a lease of 12 s. In the one log that was read, the host's lease expired.

They passed alone, with 10 tests at a time, and in all four runs of `.ci/cpu-load`. Lowering the priority of the simulations did not prevent the failures.
The cause is not known: it can be starvation of the test's proxy, or a regression, since CI passed before the archived log. The tests are unchanged.
CI now runs them after its concurrent steps, which avoids the failure and does not fix it.
