# Uploads and restarts of the guest agent

**Problem.** An upload truncated its target first: a drain during a write of 200 MB left a fragment of 88 MB. A
refusal closed the connection with data unread, so the SDK reported an unreachable sandbox. A batch stored `a"b` as
`a%22b`. A restarted agent ran commands without the sandbox's `envs`, and listed none of the running ones.

## Uploads

| Option | Result |
|---|---|
| A named temporary file, then a rename | It is visible to `git add` and file watchers for the whole upload, stays after a crash, and breaks hard links. |
| Always stage, then copy into the target | It keeps the inode, but writes every byte twice, and a reader sees both versions. |
| `O_TMPFILE`, then a link or a rename; a copy only where the inode must stay | Chosen. `linkat` cannot replace a name, so a temporary one exists briefly, and a record lets the next agent remove it. |

Milliseconds through the Python SDK, three alternating runs, one emulated CPU, a host load average of 70 to 90:

| | Truncating | Staged, `fdatasync` for overwrites only | Staged, `fdatasync` always (chosen) |
|---|---|---|---|
| 200 new files of 2 kB | 843, 1155, 989 | 1238, 1153, 1161 | 1984, 2211, 2644 |
| Overwriting them | 499, 497, 299 | 2442, 2521, 2699 | 2229, 2380, 2484 |
| A new file of 32 MiB | 1419, 2021, 2153 | 2795, 1598, 2344 | 1351, 2744, 3362 |

The sync costs about 5 ms a file. Without it ext4 can commit a new name before its data, and a reboot leaves an
empty file.

Wrong guess: trying the rename and copying after `EBUSY` seemed enough for a mount point. It failed on a real guest
with `ENOENT`: an `O_TMPFILE` inode cannot be linked again once its first name is removed. `statx` now decides first.
`/proc/sys` refuses `O_TMPFILE` with `EACCES`, not with the expected `EOPNOTSUPP`.

## Names in a batch

Decoding the escapes would be wrong as well. httpx and Node.js both send `"` as `%22` and leave `%` unchanged, so
a literal `%22` is indistinguishable. Only httpx doubles backslashes, and `User-Agent` cannot identify it, because
callers can replace that header. The agent refuses every encoded name that has two readings.

## Commands across a restart

| Option | Result |
|---|---|
| A table in `/run`, and FIFOs that the command also holds open | A terminal's master side closes with the agent, and process 1 discards the exit code. |
| A helper process for each command, or one for all | One more process that can be killed, with the same loss. |
| Process 1 holds copies of the descriptors | Chosen. It cannot be killed, and becomes the commands' parent anyway. It does not parse what it stores. |

The child sends its descriptors between `fork` and `exec`, so a command that kills the agent at once is already
stored. Twenty commands took 5315, 5850 and 4507 ms before, and 5338, 4585 and 5082 ms after.

The agent is not exempt from the out-of-memory killer: its restart now loses less than a killed command would.

## Crashes during a commit

A guest process watched for the temporary name or for the first copied byte of an 8 MB upload, and then killed the
agent or reset the kernel. In 7 hits of 8 attempts (5 kills, 2 resets) the file had its complete old or new
contents, and no temporary name or record remained.
