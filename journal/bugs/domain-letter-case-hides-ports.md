# An upper-case letter in `--domain` hid all guest ports

- **Found by** a model that wrote none of the code, testing the E2B adapter.
- **Symptom.** Every URL of `get_host` gave 501.
- **Cause.** Clients send the host name in lower case, and the comparison was exact.
- **Fix.** The domain is compared without regard to letter case.
- **Tests.** `domain_matches_in_any_letter_case_and_the_id_keeps_its_case`, and the case
  `e2b/domain_letter_case_hides_ports`.
