# Without a quorum, the adapter failed every guest request

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

Commands failed after 35 s although the native binding served, and a public port gave 401.

## Cause

Each request read its session first, and a failed read counted as "not public".

## Fix

The adapter caches up to 10,000 active sessions, and uses an entry when the coordinators have not answered for 2 s. Hosts refuse
an outdated binding, which removes the entry. A failed read is passed on. An adapter that has not seen the sandbox still needs a
quorum.

## Tests

`guest_request_uses_the_last_binding_while_the_coordinators_do_not_answer`, and the case `e2b/quorum_loss_stops_guest_requests`.
