# A snapshot that no node could decode was recorded as intact

Found by a model that wrote none of the code, reading the verifier.

**How it showed.** `verify` answered `intact` for a manifest of an unknown format version, and every resume failed.

**Cause.** The verifier counted `Incompatible` as no damage. The search after a restore retried it without end.

**Fix.** Both treat it as unusable. The session is `dead` with the cause in `damage`, its objects are kept, and the
leader's rechecks revive it once a release can read it.

**Cost.** None.

**Tests.** `snapshot_that_cannot_be_decoded_is_not_restorable`; the case
`data/undecodable_snapshot_verifies_as_intact`.
