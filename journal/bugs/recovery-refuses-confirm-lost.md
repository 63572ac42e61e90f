# `confirm-lost` was refused during a restore

Found by a model that wrote none of the code, testing restores.

**How it showed.** A host registered during a recovery and died. All session requests got 503 until its lease expired, and so did
`confirm-lost`.

**Cause.** The recovery waits for each host that holds a lease, and its list of allowed commands lacked `ConfirmLost`.

**Fix.** From rules version 4 on, `ConfirmLost` is allowed wherever `DegradeLease` is.

**Tests.** `confirming_the_loss_of_an_unreported_host_ends_the_adoption`, and the case `recovery/recovery_refuses_confirm_lost`.
