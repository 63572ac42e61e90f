# The local store logged signatures that could be replayed

Found by a model that wrote none of the code, testing the clients and the store.

**How it showed.** With `--log debug`, a GET repeated from the log alone returned a guest's data.

**Cause.** The S3 library logs whole requests. Only the default filter turned it off, and `--log` replaces that.

**Fix.** A second filter, which no setting changes, drops that library's events. Appending `s3s=off` would lose to a more
specific directive.

**Tests.** `the_store_logs_no_signature_at_any_level`, and the case `clients/store_logs_authorization_header`.
