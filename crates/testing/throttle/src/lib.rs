//! Fair shared bandwidth, and the performance model of an object store.
//!
//! Time and randomness come from `Runtime`, so the local store and the simulator share one model.

mod link;
mod model;
mod profile;
mod rate_limit;
mod sharing;

pub use bytesize::ByteSize;
pub use link::{Link, Transfer};
pub use model::{Rejection, RequestKind, StoreModel};
pub use profile::{InvalidProfile, Latency, StoreProfile};
pub use sharing::LinkLimits;
