# Credentials, TLS and deployment

Before this work one API token opened every route, one node token made any host a possible replica,
and everything was plaintext. [docs/deploy.md#security](../docs/deploy.md#security) has the result.

## Host credentials

| Option | Outcome |
|---|---|
| Client certificates | Rejected: the simulator has no TLS, so the check would not run under it. |
| A table of host tokens on the coordinators | Rejected: each new host would need an edit on three machines, or a secret in the log and in backups. |
| A keyed hash of the host id under the node token | Chosen. Revoking one host needs a rotation of the node token. |

Binding tokens were keyed by the shared node token, so any host could issue them for any session. They
are now keyed by the host's token. That alone would have broken the API: a token of an earlier epoch
must get 409, but the session's new host cannot verify a token of the previous host, and would answer
401. The token therefore carries an unkeyed session tag and a key id. The right session with an unknown
key gets `stale_epoch`, which makes clients resume, and that also carries them through a rotation.

## TLS

- The server gives connections of nodes their own runtime, and recognized them by `POST /node/` in the
  first bytes. Under TLS, nodes offer an extra ALPN name, which the server reads from the peeked
  ClientHello. Client handshakes thus stay off the nodes' runtime. The client needs two pools for that.
- Failing a call at the first certificate error would let one replica's expired certificate fail a
  third of all calls. A call fails when no coordinator is left that accepts a secure connection.
- `tower_http::timeout::TimeoutBody` was tried for stalled request bodies. It forwards neither
  `size_hint` nor `is_end_stream`, so it was replaced by a small wrapper. Unread responses need no
  code: `TCP_USER_TIMEOUT` also ends a connection whose receive window stays closed.
- `sandplane store` writes `102 Processing` directly to the socket, so it sends none under TLS.

## Wrong S3 credentials

The first version probed the store before the agent started, for up to 2 s. The short fault test then
failed once with `needless_loss`, at a load average of about 70 on 32 cores. The cause was not
established, but the probe could produce it: an agent that restarts during a store stall renewed its
lease 2 s later. Now only an agent without VMs waits for the probe. The probe is a GET of a missing
key, which transfers no data.

## "Connection refused" without a quorum

The surviving replica answers "no quorum" after 5 s, which is also the client's first attempt timeout.
With a short `--timeout` the only errors that the client had seen were those of the dead replicas. It
now counts them.

## Checks

| Check | Result |
|---|---|
| The production guide on loopback: 3 replicas, 2 hosts, TLS from its `openssl` commands, MinIO over TLS with the bucket policy | Create, evict, resume, backup, verify, collection and a rolling restart worked. A wrong secret, bucket or CA each ended the host with the cause. |
| Prometheus 2.42 with the example configuration | Every metric of the rules had series. `SandplaneNoQuorum` fired after two replicas were stopped. The other rules were not triggered. |
| systemd units | Only `systemd-analyze verify`; they were not run. |
| schemathesis 4.32.5 on `dev`, 20 operations | 1,287 cases gave one kind of 5xx, `503 no_capacity`, which the API specifies. With that code accepted and existing ids in three quarters of the paths, all 1,494 cases passed. |
| `cargo package --workspace` | All 28 packages built from their archives. Tests that read `workloads/` or `deploy/` need a checkout. |
| `cargo install --debug --locked`, from a `file://` git URL and from the unpacked packages | Both binaries passed `demo` in an empty directory. |
