//! The stand-in VM's guest: its HTTP API, its device state and its background writes.
//!
//! A driver supplies a page store and a [`Platform`], and delivers requests to a [`Guest`]. Every change
//! happens in one synchronous step under the guest's lock, so a capture or a freeze is ordered before
//! or after a whole write.

mod background;
mod control;
mod device_state;
mod guest;
mod platform;
mod request;
mod serve;

pub use control::GuestControl;
pub use guest::Guest;
pub use platform::{AppliedWrite, Platform};
pub use request::{MAX_DIGEST_BYTES, MAX_DIGEST_RANGES};
pub use serve::MAX_OPEN_REQUESTS;

#[cfg(test)]
mod tests;
