# Review of S3, `object_store` and `openraft`, and fuzzing of the decoders

A model that wrote none of the reviewed code made this review. Versions: `object_store` 0.14.3, `openraft` 0.10.2.

## Panics in the replicated state machine

A panic in `ClusterState::apply` stops every replica, and again at each replay. Each of the first
four was reproduced by a test in `crates/core/lifecycle/tests/machines/bad_input.rs` before its fix.

| Input | Effect | Fix |
|---|---|---|
| A failed create, repeated with a larger size while a VM of the first attempt is still retired. **Needs only the public API.** | The retired VM's assignment took the new size, `Host::used` did not, and its removal underflowed. | `set_assignment` accounts for a changed size. |
| A report with epoch 2^64 - 1, then a restore | Overflow in `raise_counters` | The alarm's epoch is capped below 2^53. |
| The same report, then a delete | Overflow in `Epoch::next` | The same cap. The first fix capped only the restore; the fuzzer then found this one. |
| A URL of 100 kB | Stored in the state | `Command::validate`, before proposing and in `apply`: 2,048 bytes. |
| Thousands of events, a long failure message, a VM size of 2^64 - 1, a VM id above its epoch (found by reading) | No limit; the size is added to `Host::used`. | `Command::validate`: 256 events, 2,048 bytes, the size limits of a create. |
| A forwarded command of nearly 32 MiB (found by reading) | Its entry would fit no append message. | The leader applies `MAX_COMMAND_BYTES` too. |

`max_vms` 0 and capacities of 2^64 - 1 were already harmless. The simulator had not found the first bug,
and has not been taught to: it needs a client that repeats a failed create with another size.

## S3 and `object_store`

The tests are in `crates/core/runtime-tokio/tests`. These mismatches were found by reading.

| Mismatch | Fix |
|---|---|
| `object_store` reads any XML document as an empty, complete listing, and ignores `IsTruncated`. A listing is evidence of corruption, and selects the snapshot in a recovery from a backup. | A page must have `IsTruncated` false or a continuation token. |
| `object_store` panics on a delete error for a key that was not sent. | Any error in the response fails the call before the library parses it. |
| Each stalled upload doubled the stall timeout, up to 1,280 s. If connections open but carry nothing, as behind a partitioned proxy, the timeout grew with the outage, and the last broken connection delayed settling by as much. | It doubles only if the server answers a `HEAD`, and otherwise returns to 20 s. |
| Amazon's error documents can echo the session token after the message, and we logged 512 bytes. | The excerpt ends with the message. |
| The error for a wrong region did not name the right one. | It includes `x-amz-bucket-region`. |
| An endpoint with port 99999 or a fragment passed validation. | Refused at the start. |

TCP keepalive and `TCP_USER_TIMEOUT` were considered for the stall timeout, and not built: a proxy
acknowledges the data that it drops.

One existing test changed: in `retried_upload_outlasts_a_server_that_reports_no_progress` only `PUT`
is slow now. A server that is slower than the stall timeout for every method also fails the listing
that ends an upload.

Found right:

- HTTPS, on loopback with generated certificates: a 4 MiB upload, a download that outlasts the stall
  timeout, and refusal of an untrusted and of a misnamed certificate.
- A connection whose request stalled or was cancelled is reset and not reused. Idle connections leave
  the pool after 15 s, so each one that a partition broke costs at most one timeout.
- The library's retries are off, and the snapshot engine retries with backoff, 503 included.
- Uploads sign the SHA-256 of their payload; batch deletes send `Content-MD5` and at most 1,000 keys.
- A range response must be 206 with the requested range. Only `NoSuchKey` means a missing object.
- An empty page with a token continues the listing. Credentials are static.
- The five `ObjectStore` contract tests pass against MinIO with the stricter listing check.

## `openraft`

No mismatch with the trait contracts was found. This was checked by reading.

| Contract | Our side |
|---|---|
| Writes of votes and entries are serialized | One queue, filled under the lock of the contents |
| `save_vote` is durable on return; `append` is readable on return and durable at its callback | Yes. After a disk error the callback is dropped and the replica stops. |
| No holes after truncation or purge | One record each. Segments are removed oldest first, and recovery checks contiguity. |
| A snapshot is durable before the purge that it covers | The library delays `PurgeLog` until then, so the purge record needs no sync. |
| Without `save_committed` the state reverts at a restart | Linearizable reads wait for a read index, and readiness waits for one too. |
| The default `pre_vote` grants; the default `transfer_leader` fails | Both are implemented. |
| Votes and heartbeats have no timeout in the library | Every call has ours. |
| `full_snapshot` returns `Ok` only after the installation, and may be dropped | Yes. A later transfer id replaces a partial transfer. |
| `ForwardToLeader` means that nothing was appended | True at each of its sources. A truncated entry gives `LogEntryDiscarded`, which we treat as unknown. |
| `allow_log_reversion` adds no safety | R13's floor does: it refuses the vote in the FAQ's example of a lost entry. |
| A restored leader and the target of a transfer campaign despite `enable_elect` | The first is off; the second is refused below the floor. |

## Fuzzing

`sandplane-fuzzing` mutates a valid input and counts allocations. The limit is 4 MiB plus 64 bytes per
input byte. `SANDPLANE_FUZZ_SCALE=100 cargo test mutated` makes a run 100 times as long.

| Finding | Before | Fix |
|---|---|---|
| A VM control frame reserved its declared length | 14 MB for 59 bytes; up to 256 MiB | The buffer grows as bytes arrive. |
| Validating a manifest whose packs share many sparse containers | 86 MB for 207 kB | Pairwise union in place of `MultiOps::union` |

A frame with a valid checksum that expands to 64 MiB was already refused within the limit.

After the fixes, a run at scale 100 had no failure:

| Decoder | Inputs |
|---|---|
| Manifest | 10,000,000 |
| Pack; pack index with a valid id | 3,000,000 each |
| Raft snapshot with a valid checksum (a backup has the same decoder) | 1,000,000 |
| Log segment with valid checksums (not scaled) | 10,000 |
| Messages between hosts and coordinators; between replicas | 3,500,000 each |
| `Command`; `ClusterState` | 1,500,000; 2,000,000 |
| Commands applied in sequences of 100, half of them passed through the mutator | 10,000,000 |
| VM control frames | 600,000 |
| Device state | 500,000 |

One coverage-guided run (libFuzzer, 4 workers for 100 s) decoded and applied sequences of commands:
2,059,459 inputs and no panic. The other decoders had no coverage-guided run.

## The change to `assert_fenced`

It is as strict as the public contract, which promises a 409 for an outdated token and does not say
which code. The helper accepts two of the five 409 codes, and fails on a success, a 5xx or a timeout.
In `failures.rs` it is stricter than the check that it replaced. In
`every_action_with_an_old_epoch_is_rejected` it no longer pins which host gives which code.

## Not covered

- Amazon S3 itself.
- A backup whose checksum is valid but whose state is inconsistent, such as a host without its lease,
  decodes and can panic later.
- Hosts and replicas share the node token, and Raft trusts its peers: forged Raft messages are not
  defended against, and a host can add records of unassigned VMs without limit.
- A foreign key with an empty, `.` or `..` segment under one of our prefixes fails that listing.
