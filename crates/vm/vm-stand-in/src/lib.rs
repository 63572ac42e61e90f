//! The stand-in VM's guest: its HTTP API, device state, dirty tracking, captures and lease checks.
//!
//! A driver supplies [`Storage`] and a [`Platform`], and delivers control operations and requests
//! to a [`Guest`]. Every change happens in one synchronous step under the guest's lock, so a
//! capture or a freeze is ordered before or after a whole write.

mod accesses;
mod background;
mod control;
mod device_state;
mod dirty;
mod guest;
mod pages;
mod paging;
mod platform;
mod request;
mod run_number;
mod serve;
mod storage_needs;

pub use control::{Control, DriverInstance};
pub use guest::{Guest, validate_geometry};
pub use pages::{CaptureNumber, read_page_runs};
pub use platform::{AppliedWrite, Area, LOST_PAGE, Lease, Platform, Storage};
pub use request::{MAX_DIGEST_BYTES, MAX_DIGEST_RANGES};
pub use run_number::{LatestRun, get_run_number};
pub use serve::MAX_OPEN_REQUESTS;

#[cfg(test)]
mod tests;
