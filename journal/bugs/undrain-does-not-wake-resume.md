# An undrain did not wake the requests that waited for the drain

- **Found by** a model that wrote none of the code, testing the cluster with a recorded history.
- **Symptom.** A guest request through a coordinator waited for the whole upload, although its host was `ready` again.
- **Cause.** The wait woke on a change of the session, and its condition also reads the host.
- **Fix.** Any command that ends a host's drain, also the registration after a shutdown, wakes the waiters of its sessions.
- **Tests.** `an_undrain_returns_a_waiting_guest_request_to_its_vm`, and the case `core/undrain_does_not_wake_resume`.
