//! Waves, drains and faults at fixed times.

use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use sandplane_throttle::StoreProfile;
use serde::Deserialize;

use super::Time;
use super::class::get_one;

/// An action and its time.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimelineEntry {
    /// Time since the measurement began.
    pub at: Time,
    /// What happens.
    pub action: Action,
}

impl TimelineEntry {
    /// Returns `at`, with the `spread` of a wave added.
    pub(crate) fn get_end(&self) -> Duration {
        self.at.0 + self.action.as_wave().map(|wave| wave.spread.0).unwrap_or_default()
    }
}

/// What happens at a point of the timeline.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Sessions that have a VM send a last request, and reach `idle_timeout` together.
    IdleWave(Wave),
    /// Sessions that have a VM send a last request and an eviction.
    EvictWave(Wave),
    /// Idle sessions start a work period.
    ReturnBurst(Wave),
    /// Hosts are drained at once.
    Drain(Drain),
    /// The object store's profile is replaced.
    SetStore(StoreProfile),
    /// The environment injects a fault.
    Fault(Fault),
}

impl Action {
    /// Returns the action's name in the file.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::IdleWave(_) => "idle_wave",
            Self::EvictWave(_) => "evict_wave",
            Self::ReturnBurst(_) => "return_burst",
            Self::Drain(_) => "drain",
            Self::SetStore(_) => "set_store",
            Self::Fault(_) => "fault",
        }
    }

    pub(crate) fn as_wave(&self) -> Option<&Wave> {
        match self {
            Self::IdleWave(wave) | Self::EvictWave(wave) | Self::ReturnBurst(wave) => Some(wave),
            Self::Drain(_) | Self::SetStore(_) | Self::Fault(_) => None,
        }
    }
}

/// Sessions that act at uniformly random times of an interval.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wave {
    /// Number of sessions.
    pub count: NonZeroU32,
    /// Length of the interval.
    #[serde(default)]
    pub spread: Time,
    /// Limits the choice to one class.
    pub class: Option<String>,
    /// Limits the choice to sessions that have had no work period in this run.
    #[serde(default)]
    pub unused_only: bool,
}

/// Consecutive hosts, in ascending order of id, that are drained.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    /// Number of hosts.
    pub count: NonZeroU32,
    /// Index of the first host.
    #[serde(default)]
    pub first_index: u32,
    /// How long the hosts stay out of service after the last is drained.
    #[serde(default)]
    pub downtime: Time,
}

impl Drain {
    pub(crate) fn get_indexes(&self) -> Range<u32> {
        self.first_index..self.first_index + self.count.get()
    }
}

/// A fault of consecutive nodes of one kind.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// What happens to the nodes.
    pub kind: FaultKind,
    /// The kind of node.
    pub target: FaultTarget,
    /// Number of nodes.
    #[serde(default = "get_one")]
    pub count: NonZeroU32,
    /// Index of the first node.
    #[serde(default)]
    pub first_index: u32,
    /// Time until the fault heals. Without it, it never does.
    pub duration: Option<Time>,
}

/// What a [`Fault`] does to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Messages between the node and the (other) coordinators are lost. Clients still reach it.
    Partition,
    /// As `Partition`, but only what the node sends.
    PartitionOutbound,
    /// As `Partition`, but only what the node receives.
    PartitionInbound,
    /// The node cannot reach the object store.
    PartitionStore,
    /// The process is killed, and restarted when the fault heals. A host's VMs keep running.
    Kill,
    /// The process is stopped, and continued when the fault heals.
    Pause,
    /// The machine loses its processes, its VMs and its unsynced writes.
    PowerLoss,
    /// As `PowerLoss`, and the node restarts with an empty disk.
    EraseDisk,
}

/// The kind of node that a [`Fault`] affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    /// Host agents.
    Host,
    /// Coordinator replicas.
    Coordinator,
    /// The replica that leads when the fault starts.
    Leader,
    /// The object store.
    Store,
}
