# The simulator missed a VM that a lease grant lets run

- **Found by** a model that measured the catch rates of the planted bugs.
- **Showed as** no catch of `r10_grant_unfreezes_all_vms` in about 2,000 `swarm` seeds, where the mean had been 86. The product was not affected.
- **Cause.** The monitor looked for unbound VMs only at a commit and at a VM's own events. A grant is neither. The bug was caught only if
  one of those came while the session was still `unreachable`. A host now reports `Located` directly after the grant, which ends that state.
- **Fix.** The monitor also checks a host's VMs at each grant after a lapse. No seed's trace changes.
- **Test.** `swarm_catches_each_bug_in_a_seed_that_passes_without_it`. Seeds 0 to 339 catch the bug 5 times, and did not before.
