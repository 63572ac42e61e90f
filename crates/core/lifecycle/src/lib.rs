//! Identifiers and the two pure state machines. No I/O, async or clock.
//!
//! - [`ClusterState`] is replicated by the coordinators. It holds every [`Session`] and [`Host`],
//!   and checks each [`Command`] against them when the command is applied.
//! - [`VmMachine`] runs on a host, once per VM. It follows the VM's [`Assignment`] and produces
//!   [`VmEvent`]s.
//!
//! [`LeaseTimers`] and [`HostLease`] are the two sides of a host's lease. `docs/architecture.md`
//! argues from these types why each promise holds.

mod archive_position;
mod assignment;
mod cluster;
mod counters;
mod event;
mod faults;
mod host_lease;
mod labels;
mod lease_timers;
mod legacy;
mod lineage;
mod log_status;
mod names;
mod network_policy;
mod peer;
mod snapshot;
mod spec;
mod states;
mod time;
mod timeouts;
mod vm;

pub use crate::labels::Labels;
pub use archive_position::{ArchivePosition, TimelineId};
pub use assignment::{Assignment, AssignmentUpdate, Intent, MigrationVms};
pub use cluster::cell::command::CellCommand;
pub use cluster::cell::owner::CellNumber;
pub use cluster::cell::{CellMember, Region, SessionLocation};
pub use cluster::placement::{
    AttemptOutcome, Candidate, FreeCapacity, MAX_PLACEMENT_COUNT, RestoreAttempt, VmDemand,
};
pub use cluster::session::expiry::{ExpiryClock, ExpiryObservation, ExpiryPolicy};
pub use cluster::session::network::SessionNetwork;
pub use cluster::tenant::Tenant;
pub use cluster::tenant::command::TenantCommand;
pub use cluster::tenant::keys::ApiKey;
pub use cluster::tenant::usage::{Quotas, Usage};
pub use cluster::{
    Accepted, ArchiveCommand, ArchiveWait, BindingBasis, CallId, CatalogCommand, CatalogRecord,
    ClusterState, Command, DeferredComparison, Effect, ForkRequest, FoundManifest, FoundSnapshot,
    Host, HostCommand, Integrity, IntegrityCommand, InvalidTimelineId, Lease, LeaseId, LeaseState,
    Loan, NamedSnapshot, NewSession, Outcome, PlacementCommand, RecordHint, RecoveryCommand,
    RecoveryPhase, RecoveryStep, Refusal, Registration, ReplayStep, ResumeFence, ResumeOptions,
    ResumePlan, ResumeStage, Retention, RulesVersion, SavePoint, SavedSnapshot, SearchResult,
    Session, SessionCommand, SessionEvent, SessionSpec, Source, StartFailure, StoreCommand,
    StoreId, Template, TemplateDamage, UnreportedLookup, UnreportedSnapshot, VmInventory,
};
pub use counters::{Attempt, Epoch, Generation, Incarnation, LeasePeriod, LogIndex, Term, VmId};
pub use event::{
    ExitReason, MAX_MESSAGE_BYTES, RestoreFailure, RestoreFailureKind, SnapshotBasis,
    SnapshotPurpose, StoredSnapshot, VmContents, VmEvent, VmReport, truncate_message,
};
pub use faults::HostFaults;
pub use host_lease::HostLease;
pub use lease_timers::{GrantDecision, LeaseTimers};
pub use legacy::LegacyCommand;
pub use lineage::{Handover, SessionLineage, VmOrigin};
pub use log_status::LogStatus;
pub use names::{
    ClusterId, HostId, InvalidName, KeyHash, ScopedName, SessionId, SnapshotName, TENANT_SEPARATOR,
    TaggedName, TemplateName, TemplateTag, TenantName, VmKey, VmPlatform, Zone,
};
pub use network_policy::{
    Destination, DestinationList, DomainName, InvalidNetworkPolicy, NetworkPolicy,
};
pub use peer::{PeerGrant, ReadToken};
pub use snapshot::{ManifestDigest, PackLocation, SnapshotId, SnapshotOrigin, SnapshotRef};
pub use spec::{Capacity, VmSize};
pub use states::{
    DeadReason, EventCause, HostHealth, HostState, PriorityClass, RollbackPolicy, SessionState,
};
pub use time::Instant;
pub use timeouts::{
    BASE_SETTLING_TIME, InvalidDuration, InvalidTimeout, MAX_CLOCK_DRIFT_PPM, MAX_TIMEOUT,
    Timeouts, parse_duration,
};
pub use vm::{
    Action, AdmissionError, CheckpointPolicy, DestroyPermit, DirtySizes, HostView, KeptSnapshot,
    Observation, ReadBackPlan, ReadBackWork, RequestTicket, RewritePartPlan, UnreportedPlan,
    UnsavedAges, UploadPlan, UploadPriority, VmEvidence, VmMachine,
};
