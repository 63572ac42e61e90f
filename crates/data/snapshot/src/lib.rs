//! Stores VM captures in an object store, and restores them.
//!
//! A snapshot is one manifest and the immutable packs that it names, layered over an optional
//! template. `docs/storage.md#format` specifies the format and the rules for callers.

mod cache;
mod catalog_records;
mod collection;
mod config;
mod counter_floor;
mod discovery;
mod engine;
mod error;
mod format;
mod hints;
mod io;
mod lenders;
mod marker;
mod peer_server;
mod pinning;
mod read;
mod read_back;
mod region_records;
mod removal_records;
mod restore;
mod scrub;
mod stats;
mod store;
mod template_image;
mod template_records;
mod template_uploads;
mod tombstones;
mod unreported;
mod upload;
mod verification;

pub use cache::{
    CachePin, DurablePin, ErasedFiles, ObjectCache, SpaceClaim, format_cache_file_name,
};
pub use catalog_records::{CatalogListing, CatalogRecordKey};
pub use collection::StoredObject;
pub use config::{EngineConfig, UploadOrder};
pub use discovery::ListedSession;
pub use engine::SnapshotEngine;
pub use error::{CorruptObject, DeleteError, RestoreError, StallError, UploadError};
pub use format::keys::{UnlistedName, check_listable_name, format_session_prefix};
pub use format::pack::{count_pack_pages, measure_pack_range};
pub use read::{Peer, PeerClient};
pub use read_back::ReadBackProgress;
pub use region_records::RegionRecordKey;
pub use removal_records::RemovalRecord;
pub use restore::{
    LoadScope, OpenSnapshot, PageLoader, PageSource, ServedFault, read_vm_origin, write_vm_lineage,
};
pub use scrub::{ObjectRoots, PinSelection, RepairError};
pub use stats::EngineStats;
pub use template_image::{ImageCapture, ImageError};
pub use template_uploads::TemplateUploads;
pub use unreported::decode_unreported_hint;
pub use upload::{
    AccessLog, Rewrite, UploadHandle, UploadOptions, UploadRequest, UploadStatus, VmStart,
    WorkingSetHint,
};
