# `fleet verify` dropped its findings when the store stalled

- **Found by** a model that wrote none of the code, reading the operator's tools.
- **Symptom.** It printed only the store's error.
- **Cause.** The error returned before the report was printed.
- **Fix.** The report is printed, with a finding that it is incomplete. The coordinators are not told of its damaged
  snapshots until a run completes.
- **Tests.** `verify_prints_its_findings_if_the_store_stalls`.
