# A resume of a `vm_unsavable` session gave 410 while its host was away

**Found by** a model that wrote none of the code, as a lead. A test of the state machine confirmed it; it was not run on real processes.

**How it showed.** Any resume is documented to revive `vm_unsavable`. It gave 410 with that reason during an agent's restart, and while
the host was expired or lost.

**Cause.** A resume that could not return to the VM fell through to the refusal for dead sessions.

**Fix.** It gets 503 until the VM's lease is lost. From then on the reason is `host_lost`. Only the answer changes: without the mark in the
record, a resume could not return to the VM of a returned host until its next attempt, up to an hour later.

**Test.** `unsavable_vm_of_an_unavailable_host_is_awaited_until_that_host_is_lost`.
