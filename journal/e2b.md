# E2B adapter and guest agent

**Problem.** Agent platforms drive sandboxes through E2B's SDKs, and a real guest needs something inside it
that runs commands. The protocol was taken from the source of the Python SDK 2.68.1.

All timings are from 32 cores with a load average of 60 to 90, a debug build of the hosts, and one emulated
CPU per guest. They show proportions, not what an idle machine does.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the routes live | In the coordinator, or a separate client of the API | A client. It cannot break a promise that the native API keeps, needs only a client token, and stays out of the simulator. |
| Where a sandbox's timeout lives | A timer in the adapter, or the session record | The record. Only the host knows about open streams, and a timer would make the adapter stateful. Setting it raises `resume_index`, which voids an idle report made under the old value. |
| How a guest request finds its binding | A cache, or a resume before each request | A resume. After a stale binding, a streamed body cannot be sent again, and the resume also keeps an idle eviction from coming in between. Median of 200 alternating `List` calls: 37 ms through the adapter, 23 ms straight to the host. The cache was not built. Small requests now skip the resume; see "Pause and lifecycle options". |
| Where `envs` live | Session metadata, or the guest | The guest, so that secrets stay out of the replicated log. They were first only in the agent's memory; see [guest-agent-recovery.md](guest-agent-recovery.md). |
| Access tokens | Stored, or derived | A keyed hash of the sandbox id, so any adapter verifies them without state |
| A subscriber that does not read | Drop it, or block the output | Block. No connected client misses output, and a freeze closes every connection. |
| When a command has ended | At its exit, or once its pipes close too | Once its pipes close. No output is lost, and the unreaped child reserves the process group id for signals. |

## Statuses that the SDKs turn into answers

Passing native errors through would have given wrong answers without an exception:

| Native error | The SDK's reading | Now |
|---|---|---|
| 409 `rollback_required` on `pause` | `False`, already paused | 412 |
| 409 `not_serving` on `make_dir` | `False`, the directory exists | 502 |
| 404 for the session on `files.exists` | `False`, no such file | 502 |
| 503 on `create` | Retries, which can create a second sandbox | `Should-Retry: false` |

The agent marks each of its responses with a header, so the adapter can tell a host's 409 from a guest's.

## Wrong guesses

- An HTTP error status with a JSON body seemed enough for every unsupported call. For streaming calls the
  JavaScript SDK printed only `HTTP 501`, so a required rollback would have had no explanation. These errors
  are now end-of-stream frames.
- `pause` first evicted once. The client hedges resumes, so a duplicate from the previous request can cancel that
  eviction. This was found by reading, not by a failure. Evicting again was the next wrong guess; see below.
- `npm install e2b` chose 2.52.0, not 2.68.0, on Node.js 20. Both were run.

## Pause and lifecycle options

**Problem.** `pause` evicted again whenever a resume cancelled it, so a client that had connected in the meantime
lost its command in 8 of 10 attempts. `on_timeout="kill"` and `auto_resume=False` were accepted and ignored.

| Question | Options | Choice |
|---|---|---|
| A cancelled pause | Evict again, or fail | Fail with 412. The adapter cannot tell a duplicate resume from another client's. A pause that finds the session `resuming` fails too, because somebody's connect is about to succeed. |
| Duplicate resumes that then fail a pause | Accept them, or send fewer resumes | A request of up to 64 KiB is buffered, reads the binding, and resumes only after a 409. Larger ones cannot be sent twice, and still resume first. |
| `on_timeout="kill"` | Delete from the adapter, a flag in the state machine, or refuse | Refuse. A stateless adapter cannot tell a timeout from a drain, and would delete work. |
| Unknown fields | Ignore, or refuse | Refuse. `false` is not neutral either: `memory: false` asks for a reboot. |

Python 2.68.1 and JavaScript 2.52.0 omit `autoPause` and `autoResume` unless the caller sets them. Python 2.30 and
2.40 send `false` for both by default, but their default create was already refused, for `allow_internet_access`.

## Measured

| | Time |
|---|---|
| Writing and reading a 32 MiB file through the adapter | 3.1 s and 1.3 s |
| `connect` right after the previous host was killed | 11.2 s, of which 10 s is `suspect_timeout`: placement prefers that host until it is suspect |
