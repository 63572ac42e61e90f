# A background load made a crashed VM's capture unreadable

Found by a model that wrote none of the code, testing the data path.

**How it showed.** A frozen VM was killed during its eviction, while its lazy restore still loaded.
The session needed a rollback, although the guest had written nothing since the capture.

**Cause.** Every write to a VM's files raised the change count that ends the agent's direct reads,
also an install, which never touches a captured page.

**Fix.** The guest calls `Storage::record_change` only before a change that can affect a capture.
Stopping the load during an eviction was the other option; it would have left checkpoints exposed.

**Tests.** `capture_survives_an_install_and_a_crash`, for both drivers, and the case
`data/install_ends_capture_of_crashed_vm`.
