# Client failover, configuration and the local launcher

These choices were made by reasoning and checked by tests. No option here was benchmarked.

## A silent replica and a slow operation look the same

A paused replica never answers. A resume or checkpoint can also take minutes. One timeout cannot serve both.

| Option | Result |
|---|---|
| Short timeout, then the next replica | A repeated checkpoint needs a capture that is newer than the repeat, so a slow upload can time out every attempt |
| Long timeout | Each call that starts on a paused replica costs the whole timeout |
| One retry loop per replica, started 1 s apart or after a failure (chosen) | A paused replica costs 1 s, once. The first attempt stays open, and its timeout doubles, so any finite operation ends. |

[retries.md](retries.md) describes the schedule that has replaced this one. Its costs were: an operation that takes over 2 s is proposed three times, and a hedged resume can arrive
after the client has moved on, and wake a session that was evicted since. R7 allows that. The integration
tests that assert `idle` therefore turn hedging off.

A 4xx on one attempt says nothing about the others, so `ClientError::outcome` is `Unknown` whenever any
attempt is still open or ended without an answer.

After a guest request with an unknown outcome, dropping the cached binding would make the guest
unusable while the coordinators are down, and keeping it would miss a move away from a dead host. The
handle tries a resume for 5 s, and falls back to the cached binding.

## Three sources of settings

`figment` next to `clap` needs each setting twice, as an optional flag and as a resolved field, with two
parsers for durations and sizes. Instead the TOML file's values become `clap` defaults, so each setting has
one definition and one parser.

An unknown `SANDPLANE_*` variable is a warning, because a wrapper script may use the prefix. An unknown key
in a file is an error. The `argv` that `dev` publishes has `--ignore-environment`; otherwise a
`SANDPLANE_DATA_DIR` in the operator's shell would move a restarted node to another directory.

## Free ports without a race

Coordinators must know each other's ports before they start, and a node must get its port back.

| Option | Result |
|---|---|
| Bind port 0, close, pass the number | Another process can take the port, at the start and whenever the node is down |
| Pass a listening descriptor | A node restarted from its `argv` cannot inherit it, and connections to a dead node would hang |
| Keep a socket bound with `SO_REUSEADDR` that never listens (chosen) | Linux assigns the port to nobody else, the node can bind it, and connections are refused while the node is down |

## A wrong test

The delete test expected `not_serving` for the old token, and failed once on two loaded cores with
`stale_epoch`. A delete returns once the VM cannot answer, which can be before it is destroyed, and the
API promises only a 409. The tests now accept exactly those two codes for an outdated token.

## The client's retry parameters

| | Behavior |
|---|---|
| Failover | A request goes to the coordinator that answered last. After a failure it goes to the next at once, and the one that failed backs off from 20 ms to 1 s. |
| Hedging | After twice the p90 of recent calls, between 100 and 400 ms, an unanswered request also goes to the next coordinator. The earlier attempts stay open. Once all have it, it is repeated every second, except for a checkpoint, a verification and a template's registration. A delete is repeated every 5 s, or with one URL after each sixth of its timeout if that is shorter. |
| Budget | Hedges are limited to 20% of the calls, plus a burst of 32. Beyond that a hedge waits for a second, or for half of the call's age. |
| `Retry-After` | Applies to its coordinator, with up to half as much again at random. A 429 also takes ten hedges from the budget, and without a budget applies to all coordinators. |
| Connections | A connect fails after 2.5 s, or later on a link that was [measured to be slower](../crates/testing/local-store/README.md#the-local-store), and the request then counts as not sent. An idle connection is kept for 50 s, or for 20 s once its peer is unreachable. |
| Backups | Only the wait for the response's head is hedged. The body may take 15 minutes, and starts again on the next coordinator after 30 s without data. |

`open_guest(id)`: Caches the binding, and resumes when the host rejects it or cannot be reached. While a resume is slow it reads the session every 5 s, and uses that binding if the guest answers `GET status` under it. Rolls back only under the session's [policy](../docs/sandboxes.md#rollbacks). While neither it nor the coordinators can reach the host, it holds a request back. If the host is silent for 2.5 s and the session has left it or is `unreachable`, the request fails with an unknown outcome before its timeout of 60 s.

`open_bound_guest(binding)`: Sends each request once, to that binding. `open_watched_guest(session)` also stops waiting once the session has left the host. After 15 s without a response, that handle and `open_guest` first send `GET status`, and read the session if the host is silent for 25 ms. No request then goes to a host that the session has left.
