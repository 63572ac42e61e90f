# Damage in the archived log stayed unnoticed until a recovery

Found by a model that wrote none of the code (`store/damaged_segment_loses_later_commands`).

**How it showed.** One segment was damaged. The replicas restarted, confirmed a named snapshot, and were then lost. The replay refused the archive, and the
import lost that snapshot.

**Cause.** The writer checked only the last segment, and that a base existed. A quiet cluster kept a damaged base for ever.

**Fix.** The leader reads the newest base and its segments at the start of its term and then every minute, and writes a new base after damage. A check in
`fleet verify` was rejected: it protects only those who run it, and the replicas can repair this themselves. The scrub acts only on a store with the
timeline's marker. A fenced leader cannot extend a trimmed archive this way, since the segment that names the new base needs the previous base.

**Cost.** At most 2,048 GETs and one base a minute, and less if a pass takes over 3 s. Damage within the last minute before the loss of all replicas still forces an import.

**Test.** `damaged_archive_is_replaced_within_a_minute`, with the planted bug `r29_archive_is_not_scrubbed`.
