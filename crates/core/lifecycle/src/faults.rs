//! The faults that a host has at one time.

use std::fmt;
use std::ops::{BitAnd, BitOr};

use serde::{Deserialize, Serialize};

use crate::HostHealth::{
    self, DiskFull, DiskStalled, DriverStalled, Healthy, RestoreFailed, StoreUnreachable,
    Unresponsive, WriteDenied,
};

/// Every fault, the most severe first. A host with a store fault cannot save its sessions.
const SEVERITY_ORDER: [HostHealth; HostHealth::ALL.len() - 1] = [
    Unresponsive,
    StoreUnreachable,
    WriteDenied,
    DiskStalled,
    DiskFull,
    DriverStalled,
    RestoreFailed,
];

/// A set of [`HostHealth`] values other than `healthy`. A healthy host has the empty set.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostFaults(u32);

impl HostFaults {
    /// The faults that can outlast an agent, and that its successor's registration does not measure.
    pub const PERSISTENT: Self = Self::new(&[StoreUnreachable, WriteDenied, DiskStalled]);

    /// Creates the set of `faults`.
    pub const fn new(faults: &[HostHealth]) -> Self {
        match faults {
            [] => Self(0),
            [Healthy, rest @ ..] => Self::new(rest),
            [fault, rest @ ..] => Self((1 << *fault as u32) | Self::new(rest).0),
        }
    }

    /// Returns whether the host is healthy.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Returns whether `fault` is one of these.
    pub fn contains(self, fault: HostHealth) -> bool {
        !(self & fault.into()).is_empty()
    }

    /// Returns the faults, the most severe first.
    pub fn iter(self) -> impl Iterator<Item = HostHealth> {
        SEVERITY_ORDER.into_iter().filter(move |&fault| self.contains(fault))
    }

    /// Returns the most severe fault, or `healthy`.
    pub fn to_health(self) -> HostHealth {
        self.iter().next().unwrap_or_default()
    }
}

impl From<HostHealth> for HostFaults {
    fn from(health: HostHealth) -> Self {
        Self::new(&[health])
    }
}

impl FromIterator<HostHealth> for HostFaults {
    fn from_iter<I: IntoIterator<Item = HostHealth>>(faults: I) -> Self {
        faults.into_iter().map(Self::from).fold(Self::default(), Self::bitor)
    }
}

impl BitOr for HostFaults {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for HostFaults {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl fmt::Debug for HostFaults {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

impl fmt::Display for HostFaults {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_empty() {
            return Healthy.fmt(formatter);
        }
        formatter.pad(&Vec::from_iter(self.iter().map(HostHealth::as_str)).join(","))
    }
}
