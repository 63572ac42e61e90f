# After an import, a host's old position made a recovery refuse the only bucket

Found by a model that wrote none of the code, on real processes (`operations/recovery_after_import_refuses_latest_bucket`). A wrong answer; no data was lost.

**Cause.** A recovery compared a host's archived index with the archive's end also across timelines. An import starts at its backup's index plus 2^36, which can be below the
indexes of the timelines that it replaces. The comparison with a `--restore` file from before the import had the same mistake.

| Option | Verdict |
|---|---|
| Start an import's indexes at its counter floor | A replay adds 2^36, which is 19 hours of the floor's microseconds, so a second import could still fall below. |
| Ignore every earlier timeline | An interrupted recovery can have opened a timeline in an outdated copy. |
| **Compare the sequence numbers** | An import continues them at its counter floor, so a gap of 2^31 shows one. It needs no state, and works before the rules switch. |

A backup has no sequence number. Its index counts against its own timeline, and against a later one that has only its opening.

**Test.** `position_from_before_an_import_does_not_outdate_the_bucket`, with the planted bug `r29_position_ignores_import`.
