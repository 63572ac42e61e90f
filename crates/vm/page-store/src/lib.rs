//! The part of a VM that does not depend on what executes its guest.
//!
//! A [`PageStore`] holds the memory and the disk on a [`Storage`]: the missing pages and their faults,
//! the dirty set and the copy-on-write captures. A [`RunState`] says whether the guest may execute. A
//! driver changes both through a [`Control`]. Nothing here owns a task, a timer or a descriptor, so
//! the simulator runs the same code as a VM process.

mod accesses;
mod capture;
mod control;
mod dirty;
mod faults;
mod mapped;
mod page_runs;
mod pages;
mod run_number;
mod run_state;
mod storage;
mod storage_needs;
mod store;

pub use capture::CaptureNumber;
pub use control::{Control, VmState};
pub use faults::{Access, AccessKind};
pub use mapped::WriteLog;
pub use page_runs::{iterate_page_runs, iterate_subset_runs, read_page_runs};
pub use run_number::{LatestRun, get_run_number};
pub use run_state::{DriverInstance, Lease, RunState};
pub use storage::{Area, LOST_PAGE, StallEnd, Storage};
pub use storage_needs::{NeedTracker, is_out_of_space};
pub use store::{PageStore, validate_geometry};
