//! Traits for every source of nondeterminism: clock, tasks, randomness, CPU work, network, disk
//! and object store.
//!
//! Each has two implementations, in `sandplane-runtime-tokio` and `sandplane-runtime-sim`.
//! Implementations never retry; retries, scheduling and recovery are written once, above them.

mod disk;
mod object_store;
mod retry;
mod scheduler;
mod transport;

pub use disk::{Disk, DiskSpace, File, FileMetadata};
pub use object_store::{
    DEFAULT_SPARE_CONNECTIONS, ObjectBody, ObjectInfo, ObjectPage, ObjectStore, PutObserver,
    StoreError,
};
pub use retry::{Backoff, HedgeConfig, HedgePolicy, HedgedCall};
pub use sandplane_lifecycle::Instant;
pub use scheduler::{CpuWork, Elapsed, Runtime, Scheduler, Task};
pub use transport::{
    Body, BodyPausePermit, CONNECT_TIMEOUT, ConnectionFailure, MAX_RESPONSE_HEADER_COUNT,
    MESSAGE_STREAM_CONTENT_TYPE, Request, Response, TlsConnection, Transport, TransportError,
    UpgradeSocket,
};
