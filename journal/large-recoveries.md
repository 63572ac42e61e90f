# Large recoveries

## The problem

A recovery loads the archive on one replica, and passes the state through the log. With 400 MB that [never ended](bugs/large-recovery-never-ends.md) once it took over 30 s.
The rule that it broke: a retry keeps its progress. Reading each step against that rule gave five places.

| Step | Was lost at | Now |
|---|---|---|
| The upload | Another replica's first chunk | A replica loads and uploads only after 10 s without another's new chunk. That doubles whenever its own upload is replaced, so one finishes on any link. |
| The upload | One failed commit | The same chunk is repeated, also after the replica has lost the leadership. |
| Reading the base and the segments | A store failure of about 2 s, or 16 s in a base | `LoadProgress` keeps the parts, the decoded base and the segments. |
| The replayed state | Any failed step of `Loading` | It is kept unless the archive is unusable, and freed after `Fencing`. A follower used to keep it for good. |
| Writing the recovered base | A store failure of about 2 s | A part is repeated for 2 minutes. |

## Options for the upload

- **Refuse a first chunk in `apply`.** It changes a transition, and a recovery starts from a state without a rules version, so it could not wait for a switch. Rejected; the log's meaning is unchanged.
- **Let any replica continue the upload**, with an id from the archive's hash. Two replicas need not encode the same bytes, and a mixed image might decode. Rejected.
- **Pipeline the chunks.** Concurrent proposals can be reordered, and each refused chunk would stay in the log. Rejected.
- **Adapt the chunk's length**, from 64 KiB to 4 MiB, by its commit's duration. Chosen: 400 MB take 106 round trips instead of 800, and a narrow link gets shorter chunks than before.

The first test required exactly one upload with two chunks, and failed: replicas that start within one round trip replace each other's first chunks. That costs under 1 MiB, and ends by itself.

The conclusion rewrites every record. It kept a copy of the former table and one event for each session until it ended, and now frees both as it goes. Archived commands are applied on a compute thread.

## Measured

Single runs of `overload/large_recovery_never_ends` with the dev profile. Three replicas, the store and the links' proxies shared four cores. The times begin after the first outage.
The earlier figures are the testers', from a release build.

| State | Faults | Before | Now | A replica's memory |
|---|---|---|---|---|
| 200,000 sessions, 400 MB | An outage of 32 s | Never; 8.6 GiB | 19 s | 1.4 GiB afterwards |
| The same | 50 ms between replicas | Never | 29 s | 1.4 GiB afterwards |
| 2,000,000 sessions (`--full-size`) | Both, and the store fails for 3 s of every 10 | Not run | 67 s | 2.5 to 2.6 GiB at the peak, 1.4 GiB afterwards |

The first two ran before the log was compacted by bytes. After 30 s in `Loading`, each replica that sees no upload loads the archive, which is why all three have the peak.
A dead uploader's chunks are sent again, and so is the whole state if a former cluster extends the archive during the load.
