//! Identifiers and the two pure state machines. No I/O, async or clock.

mod counters;
mod names;
mod permit;
mod snapshot;
mod spec;
mod states;
mod time;

pub use counters::{Attempt, Epoch, Generation, Incarnation, LeasePeriod, LogIndex, Term, VmId};
pub use names::{ClusterId, HostId, InvalidName, SessionId, TemplateName, VmKey};
pub use permit::DestroyPermit;
pub use snapshot::{ManifestDigest, SnapshotId, SnapshotOrigin, SnapshotRef};
pub use spec::{Capacity, VmSize};
pub use states::{DeadReason, HostState, SessionState};
pub use time::Instant;
