# A migration's destination in a recovery that does not know the migration

A destination that has received its last round and has never run is either the only copy of its source's unsaved writes, or the outdated copy of an aborted
migration. Its host cannot tell which, and its id exceeds the source's, so the rule "the highest id wins" is wrong for it. Only the last option was built.

| Option | Verdict |
|---|---|
| Adopt and save it like a VM that has run | Its snapshot supersedes a source that is away, in this import and in every later one. The planted bug `r34_recovery_saves_aborted_destination` shows the loss. |
| Keep it only if the source's host has reported without the source | The usual source is a drained host, which is then powered off. |
| Keep it unassigned until the consent | A session without a snapshot would be `dead`, and the resume would need a second kind of adoption. |
| Give it up for any snapshot of the source after its base | An upload from before the freeze can reach the store unrecorded, and is older than the destination. |
| **Adopt it unconfirmed, with the intent `Hold`** | It is not saved, so it supersedes nothing. A consent returns to it as to any adopted VM. |

The handover has the source's host and the id of its last capture before the freeze. A later capture, the source itself, or a later VM retires the destination.
A source's host without any unassigned VM confirms it, and it is then saved.

After an abandoned timeline the record can name a source that was destroyed long ago. So that record is no evidence: the destination is kept until the source is saved or
is known to be gone. If the source's host is away, the source only leaves the record, so that its next agent reports it.

**What remains.** While the source's host is away, the destination's writes are in that VM only, and its host does not drain until a client accepts the session.
