//! Templates and session classes.

use std::num::NonZeroU32;
use std::time::Duration;

use bytesize::ByteSize;
use sandplane_lifecycle::{TemplateName, VmSize};
use serde::Deserialize;

use super::{Distribution, Number, Share, Time};

/// A family of base images with equal sizes and different contents.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TemplateFamily {
    /// What a class's `template` refers to.
    pub name: TemplateName,
    /// Number of images.
    #[serde(default = "get_one")]
    pub count: NonZeroU32,
    /// Zipf exponent of the sessions' choice of an image.
    #[serde(default)]
    pub popularity_skew: Number,
    /// Non-zero memory of each image.
    #[serde(default)]
    pub resident_memory: ByteSize,
    /// Non-zero disk of each image.
    #[serde(default)]
    pub resident_disk: ByteSize,
    /// How well the images compress.
    #[serde(default)]
    pub content: Content,
}

pub(super) fn get_one() -> NonZeroU32 {
    NonZeroU32::MIN
}

/// How well data compresses.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Content {
    /// Uncompressed size divided by compressed size, over all pages.
    pub compression_ratio: Number,
    /// Share of the pages that do not compress at all.
    pub incompressible_share: Share,
}

impl Default for Content {
    fn default() -> Self {
        Self { compression_ratio: Number(2.5), incompressible_share: Share(0.2) }
    }
}

/// Sessions that behave alike.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SessionClass {
    /// What a timeline action's `class` refers to.
    pub name: String,
    /// Number of sessions.
    pub session_count: NonZeroU32,
    /// Number of sessions that start with a VM. The others are idle until a return burst.
    #[serde(default)]
    pub active_count: u32,
    /// Zipf exponent of a return burst's choice of a session.
    #[serde(default)]
    pub popularity_skew: Number,
    /// Whether it only provides load. Its first answers are then reported as one separate kind.
    #[serde(default)]
    pub is_background: bool,
    /// Sizes and initial contents.
    #[serde(default)]
    pub sandbox: Sandbox,
    /// When sessions work and wait.
    #[serde(default)]
    pub activity: Activity,
    /// What a work period writes.
    #[serde(default)]
    pub writes: Writes,
    /// What the first answer of a work period reads.
    #[serde(default)]
    pub working_set: WorkingSet,
}

/// Sizes and initial contents of a class's sandboxes.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sandbox {
    /// Size of the guest's memory.
    pub memory_size: ByteSize,
    /// Size of the guest's disk.
    pub disk_size: ByteSize,
    /// Name of a [`TemplateFamily`].
    pub template: Option<TemplateName>,
    /// Non-zero memory in addition to the template's.
    pub resident_memory: Distribution<ByteSize>,
    /// Non-zero disk in addition to the template's.
    pub resident_disk: Distribution<ByteSize>,
    /// How well the session's own data compresses.
    pub content: Content,
    /// Whether the setup runs one work period on the created VM, after the resident data.
    pub has_initial_work: bool,
    /// Number of cycles of writes, eviction and resume before the measurement.
    pub snapshot_history: Distribution<Number>,
}

impl Default for Sandbox {
    fn default() -> Self {
        Self {
            memory_size: ByteSize(VmSize::DEFAULT.memory_bytes),
            disk_size: ByteSize(VmSize::DEFAULT.disk_bytes),
            template: None,
            resident_memory: Distribution::default(),
            resident_disk: Distribution::default(),
            content: Content::default(),
            has_initial_work: false,
            snapshot_history: Distribution::default(),
        }
    }
}

/// A session alternates between a work period and a wait.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Activity {
    /// From the first to the last request of a work period.
    pub work_duration: Distribution<Time>,
    /// Between the requests of a work period.
    pub request_interval: Distribution<Time>,
    /// From the last request of a work period to the next period.
    pub wait_duration: Distribution<Time>,
    /// Share of the work periods that end with a checkpoint.
    pub checkpoint_share: Share,
    /// Share of the work periods that end with an eviction.
    pub evict_share: Share,
    /// Share of the resumes that are pinned to a host other than the previous one, and read from no peer.
    pub cold_share: Share,
    /// Share of the other resumes that are pinned to such a host.
    pub peer_share: Share,
    /// Whether a session accepts a required rollback. Otherwise its requests fail.
    pub accepts_rollback: bool,
}

impl Default for Activity {
    fn default() -> Self {
        let create_seconds = |count| Distribution::from_constant(Time(Duration::from_secs(count)));
        Self {
            work_duration: create_seconds(38),
            request_interval: create_seconds(6),
            wait_duration: create_seconds(86),
            checkpoint_share: Share(0.0),
            evict_share: Share(0.0),
            cold_share: Share(0.0),
            peer_share: Share(0.0),
            accepts_rollback: false,
        }
    }
}

/// What a work period writes.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Writes {
    /// Distinct bytes of memory.
    pub memory: Distribution<ByteSize>,
    /// Distinct bytes of disk.
    pub disk: Distribution<ByteSize>,
    /// Length of each contiguous run, in 4 KiB pages.
    pub run_pages: Distribution<Number>,
    /// Share of the session's own resident data in which the runs lie.
    pub hot_share: Share,
    /// Mean number of writes to each dirty page.
    pub writes_per_page: Number,
    /// What the guest writes by itself in a minute.
    pub background_per_minute: ByteSize,
    /// The end of memory that the guest writes by itself, which is never compared.
    pub background_size: ByteSize,
}

impl Default for Writes {
    fn default() -> Self {
        Self {
            memory: Distribution::default(),
            disk: Distribution::default(),
            run_pages: Distribution::from_constant(Number(16.0)),
            hot_share: Share(1.0),
            writes_per_page: Number(1.0),
            background_per_minute: ByteSize(0),
            background_size: ByteSize::mib(16),
        }
    }
}

/// What the first answer of a work period reads, in addition to the last acknowledged write.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkingSet {
    /// Total size, drawn once per session.
    pub size: Distribution<ByteSize>,
    /// Length of each contiguous run, in 4 KiB pages.
    pub run_pages: Distribution<Number>,
    /// Share of `size` that lies in the template. It never changes.
    pub template_share: Share,
    /// Share of the other runs that is replaced at each return.
    pub change_share: Share,
    /// Share of the new runs that the previous work period wrote.
    pub recent_share: Share,
    /// Number of requests, each sent after the previous answer, that read the working set.
    pub dependent_reads: NonZeroU32,
    /// The first minute after a return reads this many times the working set's size.
    pub first_minute_factor: Number,
}

impl Default for WorkingSet {
    fn default() -> Self {
        Self {
            size: Distribution::default(),
            run_pages: Distribution::from_constant(Number(16.0)),
            template_share: Share(0.0),
            change_share: Share(0.0),
            recent_share: Share(0.8),
            dependent_reads: NonZeroU32::MIN,
            first_minute_factor: Number(1.0),
        }
    }
}
