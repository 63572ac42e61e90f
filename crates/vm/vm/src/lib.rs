//! The interface between the host agent and a virtual machine monitor.
//!
//! A driver needs only what QEMU and Firecracker offer: pausing, a dirty page log for memory and
//! disk, and a serialized device state. VMs are separate processes that outlive the agent.

mod driver;
mod error;
mod pages;
mod paging;
mod storage_needs;

pub use driver::{AgentKey, Vm, VmDriver, VmLookup, VmSpec};
pub use error::{VmError, VmFailure, describe_failure};
pub use pages::{Capture, CaptureInfo, Device, Geometry, PAGE_BYTES, PageSets, PageWriter};
pub use paging::{AccessedPages, MissingPages, PageFault, Pager};
pub use roaring::RoaringBitmap;
pub use storage_needs::StorageNeeds;
