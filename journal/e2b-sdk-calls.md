# The remaining calls of E2B's SDKs

The measure is E2B's own suite at commit 3b5bddd7, run from outside this repository with the Python SDK 2.68.1: `tests/sync/sandbox_sync` and
`tests/sync/api_sync`, without the three files that contact the internet or E2B's host names. That is 179 tests. Each figure is one run, on emulated
guests of a busy machine, with three workers and a timeout of 120 s.

| Build | Passed |
|---|---|
| With the guest network and the stock image, before these calls | 130 |
| A first version of watches, gzip, metadata, signed URLs, metrics and list order | 149 |
| With its two bugs fixed, and with expiry, forks and snapshots. The last two account for 14. | 171 |

| Remaining failures | Cause |
|---|---|
| 3 | Pauses and snapshots without memory |
| 2 | E2B's own domain, and HTTPS on a sandbox's host name |
| 1 | MCP |
| 1 | `end_at` must not move. An idle timeout has no fixed end. |
| 1 | A sandbox must be paused 1 s after its timeout. It counts as running until it is saved. This test passed in the second run. |

openai-agents 0.32.0 creates, executes, writes, reads and resumes with its defaults. `npm install` works against a local registry, with Node.js 20 copied into the guest.

## Decisions

| Problem | Choice |
|---|---|
| An upload is an unnamed file that is linked or renamed into place. inotify reports `#INODE`, a temporary name, and no write of the real one. | Watches hide the first two, and the agent touches the file afterwards. Watchers inside the guest also get those events. |
| The adapter reports one agent version for all sandboxes, and an older agent ignores metadata headers. | An upload with metadata goes to another path, which an older agent refuses. |
| With `E2B_SANDBOX_URL`, a signed URL names no sandbox. | The adapter tries its cached sandboxes, and then all sessions. Anyone can cause that search, so only one runs at a time. |
| Lists are by start time, but sessions are indexed by id. | Each page scans all sessions and keeps the first 101. Filtered lists already scanned; a large cluster will need an index. |

## Failures

- `listxattr` with an empty buffer returned 0 through rustix for files that have attributes, so an overwrite dropped them. An existing test caught it. The probe now has one byte.
- The API's JSON parser refuses arrays, which made every `get_metrics` fail.
