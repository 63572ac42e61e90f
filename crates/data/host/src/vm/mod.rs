//! The tasks that restore, page and save one VM.

pub(crate) mod access_sampler;
pub(crate) mod cache_pins;
pub(crate) mod driver_progress;
pub(crate) mod migration;
pub(crate) mod network;
pub(crate) mod paging;
mod read_back;
pub(crate) mod records;
pub(crate) mod restore;
pub(crate) mod storage_needs;
pub(crate) mod task;
pub(crate) mod transfers;
