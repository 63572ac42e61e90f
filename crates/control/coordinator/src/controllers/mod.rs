//! The loops that drive the replicated state towards what the hosts and the store show.
//!
//! Each controller owns its state, and imports no other. They communicate through the log, and ask
//! [`crate::gate::RecoveryGate`] whether they can trust it.

pub(crate) mod archive;
pub(crate) mod collection;
pub(crate) mod expiry;
pub(crate) mod leases;
pub(crate) mod placement;
pub(crate) mod pressure;
pub(crate) mod recovery;
pub(crate) mod rules;
pub(crate) mod verification;
pub(crate) mod waits;
