//! Monotonic counters. Each is a distinct type so that one cannot be compared with another.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_counters {
    ($($(#[$doc:meta])* $name:ident;)*) => {$(
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub u64);

        impl $name {
            /// Returns the following value. It saturates, since a panic in `apply` would stop every replica.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

define_counters! {
    /// Version of a session's binding. It rises with every change of the binding.
    Epoch;
    /// Number of an eviction of a session.
    Attempt;
    /// Number of a start of a host agent, assigned by the coordinator.
    Incarnation;
    /// Version of a host's drain setting, of a lease, or of a session's idle timeout.
    Generation;
    /// Raft term.
    Term;
    /// Position in the Raft log.
    LogIndex;
    /// Identifies a VM within its session: the epoch at which it was assigned. It does not change
    /// when the session's epoch does.
    VmId;
    /// An uninterrupted span of a host's lease. A grant after a lapse starts a new period.
    LeasePeriod;
}

impl Generation {
    /// Returns whether this is the generation that a change at `previous` produced.
    pub(crate) fn follows(self, previous: Self) -> bool {
        self.0.checked_sub(1) == Some(previous.0)
    }
}
