# A rollback destroyed the only good copy of a suspect or corrupt snapshot

**Found by** a model that wrote none of the code, testing the fixes of damaged snapshots on real processes.

**How it showed.** A pack was damaged, and the session's host was away. A verification overlapped a rollback. The rollback
gave 200, the host returned and destroyed the VM that held the page, and a read of that page blocked.

**Cause.** Only the start of a rollback tested the mark, and only for `corrupt`. It did not wait for a pending verification,
and the activation, which retires the former VM, ignored a verdict that had arrived since.

**Fix.** Under the version 4 rules, `check_rollback_target` guards both the start and the activation. At the start it refuses with
`AwaitingVerification`, and the request waits for the verdict. At the activation it abandons the new VM, which has never run.

The same mistake existed in two more places, which the check covers: a recovered session, whose VM can be on a host that is away, and a
VM whose template was reported as damaged after the snapshot's last verification. Those two were shown only on the state machine.

**Cost.** Such a rollback waits for one read of the whole snapshot, and gets 503 for as long as the coordinators reach no
verdict, also if the former host never returns. A false report during the restore, such as a faulty host's read, fails the rollback
with 503 unless it is refuted first ([its retry](faulty-host-blocks-rollback.md) succeeds). A rollback after a VM's exit is unchanged.

**Rejected.** Delaying the activation until the verdict: the former VM stays frozen while the session is `resuming`, so a verification
that never ends would block a session whose host has returned. Requesting a new verification for each waiting rollback: each request
keeps the snapshot suspect, so hedged requests could starve each other.

**Remains.** Damage that nobody has reported by the activation is not noticed, because a restore is lazy.

**Tests.** `rollback_that_gives_up_a_vm_starts_only_after_the_pending_verification`,
`rollback_gives_up_a_vm_only_if_the_snapshot_is_intact_at_the_activation`,
`rollback_gives_up_the_vm_of_a_damaged_template_only_after_a_verification`,
`rollback_of_a_recovered_session_waits_for_the_pending_verification`,
`rollback_waits_for_the_verdict_and_keeps_the_vm_of_a_corrupt_snapshot`, and the cases
`data/corrupt_verdict_does_not_stop_rollback` and `data/rollback_overtakes_verification`.
