# Numbered fields

**Problem.** Commands, the state and node messages were positional `postcard`. A released type could never gain a field, so 40
unrelated fields sat in three structs named after their release, and `Command` had 42 variants, with two each for create, resume,
register and the idle timeout. Two branches that appended a variant took the same tag. Every upgrade stopped all nodes.

## Options

Models of an idle session's record (14 fields, a saved snapshot, two working-set packs) and of a resume. The fixed value types
are positional where the library allows it. Release build; the fastest of 200 batches of 2,000, in three alternating runs, on a
machine that was busy with builds. The third run had a quieter core, so compare within a position.

| Encoding | Record, bytes | Encode, ns | Decode, ns | Resume, bytes | Encode, ns | Decode, ns | Unknown field |
|---|---|---|---|---|---|---|---|
| Positional `postcard` | 124 | 114, 118, 117 | 266, 265, 200 | 36 | 19, 19, 15 | 62, 62, 46 | Misread or refused |
| `minicbor` 2.3, maps | 157 | 464, 431, 278 | 445, 450, 267 | 40 | 94, 95, 55 | 119, 117, 72 | Ignored |
| `prost` 0.14 | 152 | 267, 265, 166 | 528, 349, 338 | 38 | 45, 28, 28 | 87, 91, 54 | Ignored |
| **Tags on `postcard`** | 125 | 132, 126, 99 | 254, 249, 192 | 36 | 24, 24, 26 | 67, 69, 67 | Refused by name |

The plan was one of the two libraries. Both accepted a value with an unknown field in the test, and `minicbor` documents that an unknown variant
of an optional enum becomes `None`. A replica that ignores a field diverges without an error, which R28 forbids.
Detecting that would take a second encoding of every decoded value. Their 28 to 33 more bytes would also be about 60 MiB for 2,000,000
sessions, where a replica peaks within 60 MiB of its 2 GiB. `prost` has no enums with data, newtypes or persistent maps, so each type would need a twin.

So a derive macro writes a struct as a `serde` map from tags to values, and `postcard` stays the format. A key costs one byte, and
the omitted defaults pay for it. No call site changed. `postcard` cannot skip a value of an unknown type, which is what commands need. A hint
is wrapped in a byte string, and its key is odd. `postcard` drops the text of a decoder's error unless its feature `custom-errors` is on.

The real state with 2,000,000 idle sessions, in three alternating runs of release builds on the same busy machine:

| | e5be025f | Numbered |
|---|---|---|
| Encoded bytes for each session | 157 | 162 |
| Resident bytes for each session, with glibc's allocator | 337 | 337 |
| Decoding the state, s | 2.21, 2.57, 2.09 | 2.40, 2.06, 2.54; 2.95 from format 4 |
| Encoding it, s | 0.47, 0.50, 0.52 | 0.59, 0.61, 0.61 |
| Lookup of a session, ns | 660, 634, 611 | 654, 810, 667 |

That was before version 5 added any field. Active sessions and a replica under load were not measured again.

**Tag ranges or nested enums.** With a range for each subject, one enum would still be one file that every branch edits. A nested enum costs one
byte for each command, and gives each subject its own file and tags. Only `Refusal` is flat, with ranges.

## Old data

The first byte tells the formats apart: the old commands have the tags 0 to 41, and the new ones start at 64. An old state starts with
0 to 3, and a new one with 5. So the log's segments, the snapshot file and the backup keep their envelopes.

| Option | Result |
|---|---|
| Frozen types that convert to the live ones | Chosen. A new live field gets its default, and a removed one does not compile. |
| Frozen types that are written with tags and decoded again | No conversion code, but a removed field would fail only at run time, and only for data that uses it. Not built. |
| A decoder mode that reads the live types by position | No live field could ever be removed or change its type. Not built. |

**A near miss.** `Template` is also stored as an object of its own, and a host stores its `LogPosition`. Numbering them compiled and would have made
those unreadable. A search of every call of `postcard` found both. Their files now name the fields that they store.

**The upgrade test was too weak for this change.** It compares what the API shows after three logs for each release, so two swapped
fields of one type could pass. For `released_transitions.rs`, e5be025f's `ClusterState::apply` was patched to append its state and command
to a file, during that release's `machines`, `orderings` and `recovery` tests and 24 seeds of `swarm`. That gave 192,481 distinct transitions with at most 24 hosts
and 40 sessions. They were grouped by the rules version, the recovery phase, the variants in the command, outcome and events, and the names of the
changed fields; reports of several events were left out. The smallest of each group was kept: 2,902 transitions of all 42 commands, in 186 KiB. The test compares whole states, in under a
second. Its first run found that a new counter of sessions was not rebuilt for records that are copied from a snapshot.

## The switch (R28)

This release is the predecessor of the first rolling upgrade, so its nodes must already report what they support. The simulator has
a version, `Successor`, that stands for the next release. It has its own tag: with the next free one, this release would decode a real
version 6 and continue under the rules of version 5.

| Question | Decision |
|---|---|
| Does version 5 wait for every replica? | No. The paths of all messages changed, so every node that can connect supports it. Waiting would leave a new cluster with one replica down without rules that its code needs. |
| Do replicas commit their version, as hosts do? | No, the leader asks them. A replica has no incarnation, so a late duplicate could undo the record of a downgrade. A replica that is downgraded between its answer and the commit stops at that entry, until it is upgraded again. |
| Does a lost host block the switch? | No, or a machine that is gone would block it for ever. If its old agent returns, that is fenced. |

The simulated successor has no new field, so the simulator checks only the switch. That a later release sends nothing new before the switch
needs that release's own test against this binary.
