# The local store, its throttle and the S3 client

Figures are single runs on a shared 32-vCPU VM with ext4, at a load average of 17 to 29, in the dev
profile (our crates at `opt-level = 1`, dependencies at 3).

## Which server

| Option | Finding | Decision |
|---|---|---|
| `s3s-fs` 0.14.1 | An earlier probe saw no sync call in 10 PUTs, and several winners in 95 of 100 rounds of 8 concurrent `If-None-Match: *` creates. | No |
| MinIO | Correct in the same probe, but another program to install, and it cannot share its timing model with the simulator. | Independent check only |
| Own storage behind `s3s` | One winner in each of 20 rounds. `strace` of a PUT shows fsync of the file, rename, fsync of the directory, then the 200. | Chosen |

Keys are percent-encoded into flat file names. Directories that mirror keys cannot hold both `a` and
`a/b`, and hashed names would need a second place for the key. Listings come from an ordered set of
keys in memory. A key enters it after the directory's fsync, so a listing never shows a new object
that a power loss could remove; uploads that reuse listed packs depend on that.

## Sharing bandwidth

Recomputing every end time when a transfer starts is O(n), and a token bucket needs an event per
chunk; neither was built. `Link` keeps one counter of service per transfer and orders transfers by
the value at which they end. That works because all transfers have the same cap. Its end times
match a direct O(n²) calculation on 50 seeds, and its five tests, one with 50,000 concurrent
transfers, take 0.4 s together.

A transfer is registered once for its whole length and progresses without being polled, so a late
timer loses no bandwidth. The cost: a client that stops reading keeps its share until its bytes are
paid for, and can then receive them in a burst.

Achieved rate as a share of the configured one, 2 s of traffic in objects of up to 8 MB
(`cargo run -p sandplane-local-store --example measure_rates`):

| Configured | Connections | Upload, 256 KiB write-ahead | Upload, 8 MiB write-ahead | Download |
|---|---|---|---|---|
| 10 kB/s | 1 and 25 | 99.5 to 99.8% | not recorded | 99.9% |
| 1 MB/s | 1 and 25 | 99.7% | not recorded | 99.8 to 99.9% |
| 100 MB/s | 25 | 94.8%, 94.7% | 99.4% | 95.9 to 98.1% |
| 100 MB/s | 1 | 77.0%, 76.4% | 88.4% | 91.5 to 93.7% |
| 1 GB/s | 25 | 83.0%, 70.7% | 99.3% | 96.9 to 98.6% |
| 1 GB/s | 1 | 13.4%, 20.3% | 19.6% | 57.6 to 70.7% |

The first version wrote one block ahead of the link, so each object's fsync came after its link
time (`dd oflag=dsync` with 8 MiB blocks reached 241 MB/s here). Writing 8 MiB ahead overlaps them.

One sequential connection misses the configured rate. The guess that the disk was the cause was
wrong: on tmpfs the upload figures are 86.7% and 22.4%. Both ends compute SHA-256 over each body,
the client before it sends anything, and the client copies each download once; their shares were
not isolated. Unsigned payloads would remove the hashing, but then nothing would check a pack
between the host and the store before its snapshot is recorded as saved. The client hashes on an
I/O thread, which is worth moving when uploads are optimized.

## Failing on a stall, not on age

`object_store`'s timeouts count a request's age, and its errors hide the status code and report
every 404 as a missing object. We keep it for signing and XML and give it our own HTTP client.

| Sign of progress | Problem |
|---|---|
| Body chunks taken by the HTTP client | Megabytes disappear into socket buffers at once. |
| Socket bytes plus `TIOCOUTQ` | Right for a slow network, blind to the server's receive buffer. |
| The same, plus time for buffered bytes at a minimum rate | 4 MB at 200 B/s is over 5 hours to notice a dead server. Not built. |
| TCP keepalive | A stopped process still acknowledges. Not built. |
| Socket progress plus `102 Processing` from the store | Only our store sends it. |

We use the last, and for other servers double the upload stall timeout after each stalled upload.
Its cost is that after a long silence of a server that still accepts connections, the upload in
flight can wait about as long again. With a 3 s stall timeout, 20 uploads and 20 downloads at
200 B/s each finish after 5 s without a failure.

## What tests and reading found

- hyper goes on sending a queued body after the request's future is dropped. A cancelled upload
  was still in the store after 60 s. Cancelled requests now reset their connection, in the
  node-to-node transport too.
- The contract suite found that a range ending at `u64::MAX` got 400 from the real store and
  succeeded in the simulator. The client now clamps offsets to `i64::MAX`.
- `Path::from` escapes keys and `Path::parse` strips outer slashes. The client refuses a key that
  does not survive unchanged.
- A batch delete answers 200 when single keys fail. `object_store` returns them as stream items, and
  any of them fails the call. It panics if a server reports an error for a key that was not sent.
- Without static credentials `object_store` queries instance metadata, so they are mandatory.
- Tokio's timers use `CLOCK_MONOTONIC`, which stops during suspend, and round up to 1 ms. The
  scheduler uses one `timerfd` on `CLOCK_BOOTTIME` instead. Suspend itself was not tested.

## Other implementations

- The five `ObjectStore` contract tests pass against MinIO RELEASE.2025-01-20, started on loopback
  with the bucket `contract` and the key `contract-key` / `contract-secret`:
  `SANDPLANE_CONTRACT_S3_ENDPOINT=http://127.0.0.1:PORT cargo test -p sandplane-contract-tests object_store`.
- restic 0.18.1 ran `init`, `backup` (201 MiB), `restore` (identical by `diff -r`),
  `check --read-data` and `forget --prune` against the local store.
- Amazon S3 and HTTPS were not tested.
