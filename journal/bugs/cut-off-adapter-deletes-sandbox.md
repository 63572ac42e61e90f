# Requests that the adapter could not deliver did not keep their sandbox

Found by a model that tested the clients.

**How it showed.** Only the link from the adapter to the host was down. A `kill` sandbox with a timeout of 9 s was deleted, although its client sent a request every 7 s (R42).

**Cause.** The adapter sends a small request without a resume, so neither the host nor a coordinator learned of it.

**Fix.** For a sandbox with an expiry, the adapter writes the unchanged timeout again when a request fails or is cancelled, after 1 s without a response, and then three times in each timeout. A resume could undo a concurrent pause.

**Cost.** One commit and one read for each request whose response head takes over 1 s. `idle_timeout_generation` rises with them.

**Tests.** `request_that_its_host_does_not_answer_restarts_a_timeout_that_kills`; the case `e2b/cut_off_adapter_deletes_sandbox`.
