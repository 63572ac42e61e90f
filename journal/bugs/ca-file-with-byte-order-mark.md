# A CA file with a byte order mark lost its first certificate

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** After step 1 of a CA rotation, saved by a Windows editor, nodes logged `credentials reloaded` and
could no longer connect to each other once they had restarted.

**Cause.** The PEM parser skips a line that does not begin with the section's marker, so it ignored the old CA without an error.

**Fix.** Byte order marks are removed from certificate, key and CA files, also in the middle of concatenated files.

**Tests.** The end of `https_transfers_data_only_with_a_trusted_server`, and the case `operator/ca_bundle_with_bom_drops_ca`.
