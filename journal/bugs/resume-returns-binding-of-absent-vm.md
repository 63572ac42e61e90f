# A resume returned a binding whose host no longer had the VM

- **Found by** a model that wrote none of the code, reproducing a known limit.
- **Symptom.** After a host returned with an empty disk, every resume gave 200 and its binding 409, for a whole lease.
- **Cause.** The resume asked only whether the epoch had ever been applied.
- **Fix.** It also waits until the VM follows the host's current incarnation, and gives 503 after 5 s.
- **Cost.** A resume just after an agent's restart waits until the agent has found the VM, which it had to for the binding to serve.
- **Tests.** `a_resume_does_not_return_the_binding_of_an_absent_vm`, and the case `core/resume_returns_binding_of_absent_vm`.
