//! The workload file. `workloads/README.md` is its manual.

mod class;
#[cfg(test)]
mod tests;
mod timeline;
mod validation;
mod values;

use std::num::NonZeroU32;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
pub use class::{Activity, Content, Sandbox, SessionClass, TemplateFamily, WorkingSet, Writes};
use sandplane_client::ClientConfig;
use sandplane_lifecycle::{CheckpointPolicy, Timeouts};
use sandplane_throttle::StoreProfile;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
pub use timeline::{Action, Drain, Fault, FaultKind, FaultTarget, TimelineEntry, Wave};
pub use validation::require;
pub use values::{Distribution, Number, Quantity, Share, Time};

/// Maximum length of a workload file.
pub const MAX_FILE_BYTES: u64 = 1 << 20;
/// Number of coordinator replicas in a workload's cluster.
pub const COORDINATOR_COUNT: u32 = 3;

/// A workload file is malformed, or a value in it is out of range.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct InvalidWorkload(pub(crate) String);

/// A parsed workload file. Call [`Self::validate`] after changing a field.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Version of the file format: 1.
    pub version: u32,
    /// Determines the schedule and the data.
    #[serde(default)]
    pub seed: u64,
    /// Length of the measurement, which excludes the setup and the audit.
    pub duration: Time,
    /// Limits of the load's clients.
    #[serde(default)]
    pub client: ClientLimits,
    /// The cluster, for an environment that starts its own.
    #[serde(default)]
    pub cluster: ClusterModel,
    /// Each host, for an environment that starts its own.
    #[serde(default)]
    pub host: HostModel,
    /// The object store, for an environment that starts its own.
    #[serde(default)]
    pub store: StoreProfile,
    /// Base images.
    #[serde(default, rename = "template")]
    pub templates: Vec<TemplateFamily>,
    /// The sessions of the open-loop load.
    #[serde(default, rename = "class")]
    pub classes: Vec<SessionClass>,
    /// Replaces the open-loop load.
    pub random_operations: Option<RandomOperations>,
    /// Actions at fixed times.
    #[serde(default)]
    pub timeline: Vec<TimelineEntry>,
    /// Settings that only the simulator reads; see `docs/testing.md#scenarios`.
    #[serde(default)]
    pub simulation: IgnoredAny,
}

impl Workload {
    /// Replaces `duration`, and removes the timeline entries that would end after it.
    pub fn set_duration(&mut self, duration: Time) {
        self.duration = duration;
        self.timeline.retain(|entry| entry.get_end() <= duration.0);
    }

    /// Sets the timeouts of a client that runs this workload.
    pub fn apply_timeouts(&self, config: &mut ClientConfig) {
        let ClientLimits { request_timeout, settle_timeout, .. } = self.client;
        (config.timeout, config.guest_timeout) = (request_timeout.0, request_timeout.0);
        // The open-loop load waits for evictions, and limits its resumes itself.
        config.transfer_timeout = if self.classes.is_empty() {
            request_timeout
        } else {
            settle_timeout.max(request_timeout)
        }
        .0;
    }
}

impl FromStr for Workload {
    type Err = InvalidWorkload;

    fn from_str(text: &str) -> Result<Self, InvalidWorkload> {
        let workload: Self = parse_document(text)?;
        workload.validate()?;
        Ok(workload)
    }
}

/// Parses the tables of a workload file that `T` has. An error names the field and its line.
pub fn parse_document<T: DeserializeOwned>(text: &str) -> Result<T, InvalidWorkload> {
    let document = toml::Deserializer::parse(text)
        .map_err(|error| InvalidWorkload(error.to_string().trim_end().to_owned()))?;
    serde_path_to_error::deserialize(document).map_err(|error| {
        let cause = error.inner().to_string();
        InvalidWorkload(match error.path().iter().len() {
            0 => error.inner().message().to_owned(),
            _ => format!("`{}`: {}", error.path(), cause.trim_end()),
        })
    })
}

impl Workload {
    /// Returns the class of the session with `index`. Classes have consecutive ranges of indexes.
    pub fn find_class(&self, mut index: u32) -> Option<&SessionClass> {
        self.classes.iter().find(|class| {
            index.checked_sub(class.session_count.get()).map(|rest| index = rest).is_none()
        })
    }
}

/// Limits of the load's clients.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientLimits {
    /// An operation that takes longer, retries included, is a miss.
    pub request_timeout: Time,
    /// Limit on a wait for an eviction or a drain, and on an audit without progress.
    pub settle_timeout: Time,
    /// Least time between two polls of an eviction or a drain. It limits their cost and precision.
    pub poll_interval: Time,
    /// Share of the open-loop sessions that are compared in full at the end, rounded up.
    pub audit_share: Share,
    /// Number of sessions that are set up, audited or deleted at a time.
    pub setup_concurrency: NonZeroU32,
    /// Number of writes of one request that are in flight at a time.
    pub write_concurrency: NonZeroU32,
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self {
            request_timeout: Time(Duration::from_secs(60)),
            settle_timeout: Time(Duration::from_secs(15 * 60)),
            poll_interval: Time::default(),
            audit_share: Share(0.05),
            setup_concurrency: const { NonZeroU32::new(8).unwrap() },
            write_concurrency: NonZeroU32::MIN,
        }
    }
}

/// Size, [`Timeouts`] and [`CheckpointPolicy`] of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are documented in `Timeouts` and `CheckpointPolicy`")]
pub struct ClusterModel {
    pub host_count: NonZeroU32,
    pub idle_timeout: Time,
    pub suspect_timeout: Time,
    pub lease_duration: Time,
    pub host_lost_timeout: Time,
    pub checkpoint_idle_delay: Time,
    pub checkpoint_interval: Time,
    pub max_unsaved_age: Time,
    pub precopy_rounds: u32,
    pub precopy_min_size: ByteSize,
}

impl Default for ClusterModel {
    fn default() -> Self {
        let (timeouts, checkpoints) = (Timeouts::default(), CheckpointPolicy::DEFAULT);
        Self {
            host_count: const { NonZeroU32::new(3).unwrap() },
            idle_timeout: Time(timeouts.idle_timeout),
            suspect_timeout: Time(timeouts.suspect_timeout),
            lease_duration: Time(timeouts.lease_duration),
            host_lost_timeout: Time(timeouts.host_lost_timeout),
            checkpoint_idle_delay: Time(checkpoints.idle_delay),
            checkpoint_interval: Time(checkpoints.interval),
            max_unsaved_age: Time(checkpoints.max_unsaved_age),
            precopy_rounds: checkpoints.precopy_rounds,
            precopy_min_size: ByteSize(checkpoints.precopy_min_bytes),
        }
    }
}

impl ClusterModel {
    /// Returns the checkpoint policy of every host.
    pub fn get_checkpoint_policy(&self) -> CheckpointPolicy {
        CheckpointPolicy {
            idle_delay: self.checkpoint_idle_delay.0,
            interval: self.checkpoint_interval.0,
            max_unsaved_age: self.max_unsaved_age.0,
            precopy_rounds: self.precopy_rounds,
            precopy_min_bytes: self.precopy_min_size.0,
        }
    }

    /// Returns the cluster's timeouts.
    pub fn get_timeouts(&self) -> Timeouts {
        Timeouts {
            idle_timeout: self.idle_timeout.0,
            suspect_timeout: self.suspect_timeout.0,
            lease_duration: self.lease_duration.0,
            host_lost_timeout: self.host_lost_timeout.0,
        }
    }
}

/// The hardware of each host. Real processes use only `max_vms`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HostModel {
    /// Maximum number of VMs.
    pub max_vms: NonZeroU32,
    /// Bytes per second in each direction.
    pub network_bandwidth: ByteSize,
    /// Between any two machines.
    pub round_trip_time: Time,
    /// Cores for the agent.
    pub core_count: NonZeroU32,
    /// Bytes per second that one core hashes and compresses.
    pub compress_rate: ByteSize,
    /// Bytes per second that one core verifies and decompresses.
    pub decompress_rate: ByteSize,
    /// Bytes per second at which one VM accepts restored pages.
    pub install_rate: ByteSize,
    /// Bytes per second that a guest reads and hashes, or writes.
    pub guest_rate: ByteSize,
    /// Mean time to create a VM.
    pub vm_create_time: Time,
    /// Bytes per second of the local disk.
    pub disk_bandwidth: ByteSize,
    /// Duration of one fsync.
    pub fsync_latency: Time,
    /// Limit on the cache of templates and snapshots.
    pub cache_size: ByteSize,
}

impl Default for HostModel {
    fn default() -> Self {
        Self {
            max_vms: const { NonZeroU32::new(64).unwrap() },
            network_bandwidth: ByteSize::mb(1250),
            round_trip_time: Time(Duration::from_micros(500)),
            core_count: const { NonZeroU32::new(16).unwrap() },
            compress_rate: ByteSize::mb(300),
            decompress_rate: ByteSize::mb(900),
            install_rate: ByteSize::mb(700),
            guest_rate: ByteSize::mb(1000),
            vm_create_time: Time(Duration::from_millis(8)),
            disk_bandwidth: ByteSize::gb(2),
            fsync_latency: Time(Duration::from_millis(1)),
            cache_size: ByteSize::gb(200),
        }
    }
}

/// Parameters of the [`RandomLoad`](crate::RandomLoad).
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are documented in `RandomLoadConfig`")]
pub struct RandomOperations {
    pub client_count: NonZeroU32,
    pub session_count: NonZeroU32,
    #[serde(default)]
    pub popularity_skew: Number,
    pub memory_size: ByteSize,
    pub disk_size: ByteSize,
    pub max_transfer_size: ByteSize,
    pub max_think_time: Time,
    #[serde(default)]
    pub rollback_probability: Share,
    #[serde(default)]
    pub drains_hosts: bool,
}
