# A response header of a guest's server made one POST run 8 times

- **Found by** a model that wrote none of the code, testing the E2B SDKs.
- **Symptom.** A server in the guest answered with `sandplane-vm-frozen`. The host reported 409 `not_serving` for a request
  that was applied, and the adapter sent it again.
- **Cause.** The QEMU supervisor refuses a request with that header, and also copies the guest's responses unchanged. The
  Rust client had the same mistake: it repeated a request whose guest answered with Sandplane's own error body.
- **Fix.** The guest agent has always marked every response. The host takes a marked response for no refusal, and the client
  gives a marked error an unknown outcome.
- **Rejected.** A byte of the supervisor's own before each response: an adopted supervisor cannot send it.
- **Cost.** None. A guest's root user who replaces the agent can still make requests to that guest repeat.
- **Tests.** `response_of_the_guest_is_no_refusal_whatever_its_headers`,
  `guest_request_is_not_repeated_after_an_error_of_the_guest_itself`, and the case `e2b/guest_header_repeats_request`.
