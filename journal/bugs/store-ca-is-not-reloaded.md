# After a CA rotation, checkpoints hung until the agents restarted

Found by a model that wrote none of the code, testing the operator's tools.

**Cause.** SIGHUP reloaded `--tls-ca-file` but not `--s3-ca-file`, although the shipped configuration names one file for both.

**Fix.** SIGHUP gives the store's client a new connection pool with the file's current certificates. Open requests continue.

**Tests.** The end of `https_transfers_data_only_with_a_trusted_server` for the client, and the case
`operator/store_ca_is_not_reloaded` for the signal.
