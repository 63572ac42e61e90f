//! Relaying a connection that has switched protocols, so that cut data never looks complete.
//!
//! `journal/tunnel-states.md` lists the states of a tunnel and their required results.

mod framing;
mod relay;
mod socket;

pub use crate::framing::{FRAMING_ACCEPTED_HEADER, FRAMING_OFFERED_HEADER, Framing};
pub use crate::relay::{Endpoint, RelayTimer, Wait, relay_endpoints};
pub use crate::socket::{UpgradeSocket, count_unacknowledged_bytes};
