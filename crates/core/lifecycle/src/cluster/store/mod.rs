//! The committed identity of the cluster's object store.
//!
//! One store holds the marker that the [`StoreId`] names. A node whose store lacks that marker
//! neither counts a snapshot as stored nor an object as missing.

pub(crate) mod command;
mod fields;

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

pub(crate) use self::fields::ClusterFields;
use super::{ClusterState, RecoveryPhase, Refusal};
use crate::{Generation, Incarnation, LogIndex, TimelineId};

/// Identifies the object store to which a cluster is bound. A later binding compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreId {
    /// Number of earlier bindings.
    pub generation: Generation,
    /// Random number that separates concurrent proposals for different stores.
    pub nonce: u64,
}

impl StoreId {
    /// A first binding, for a store that has no competitor.
    pub const FIRST: Self = Self::replace(None, 0);

    /// Returns an id that can replace `current_id`.
    pub const fn replace(current_id: Option<Self>, nonce: u64) -> Self {
        let generation = match current_id {
            Some(id) => Generation(id.generation.0 + 1),
            None => Generation(0),
        };
        Self { generation, nonce }
    }
}

/// A text is not a timeline id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a timeline id such as 3-001f4c0a9b7d2e58; `fleet store status` shows the current one"
)]
pub struct InvalidTimelineId(String);

impl FromStr for StoreId {
    type Err = InvalidTimelineId;

    /// `none` names the history of a release without timelines.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_id = || {
            let (generation, nonce) =
                text.split_once('-').filter(|(_, nonce)| nonce.len() == 16)?;
            let generation = Generation(generation.parse::<u32>().ok()?.into());
            Some(Self { generation, nonce: u64::from_str_radix(nonce, 16).ok()? })
        };
        if text == "none" {
            return Ok(Self::FIRST);
        }
        parse_id().ok_or_else(|| InvalidTimelineId(text.to_owned()))
    }
}

impl fmt::Display for StoreId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.generation, self.nonce)
    }
}

/// The reason for which a replica may bind the cluster to its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BindingBasis {
    /// The store has the marker of the current id.
    Marker,
    /// The store lacks that marker, but holds what the state records.
    Contents,
    /// The store has neither, and the operator has given up the objects that it lacks.
    Acceptance,
    /// A recovery has replayed the archived log of the store.
    Replay,
}

impl ClusterState {
    /// Returns the id of the cluster's store. A new cluster has none yet, and neither has a state of
    /// format version 2 or 3.
    pub fn store_id(&self) -> Option<StoreId> {
        self.store.store_id
    }

    /// Returns the timeline whose archive must get the commands, unless the state is not complete yet.
    pub fn get_archived_timeline(&self) -> Option<TimelineId> {
        let is_complete = matches!(
            self.recovery_phase,
            None | Some(RecoveryPhase::Archiving | RecoveryPhase::Reconnecting)
        );
        if self.has_version5_rules() && is_complete && !self.is_log_lost() {
            self.store_id()
        } else {
            None
        }
    }

    /// Returns the index of the command that has sealed the current timeline for a bucket move.
    pub fn get_seal_index(&self) -> Option<LogIndex> {
        self.store.seal_index
    }

    /// Returns whether the store may hold a template, a saved snapshot or a tombstone. A backup does
    /// not show what was stored after it.
    pub fn may_have_stored_data(&self) -> bool {
        !self.templates.is_empty()
            || self.removals != Default::default()
            || self.recovery_phase.is_some()
            || self.counter_floor > 0
            || self.sessions.list_after(None).any(|it| it.saved.is_some())
    }

    /// Returns the id whose marker proves that a store holds this state's objects: during an import
    /// that of the backup, and otherwise the current one.
    pub fn get_source_store_id(&self) -> Option<StoreId> {
        if self.is_importing() { self.store.backup_store_id } else { self.store_id() }
    }

    /// Returns whether a binding in the history of this state has replaced `id`, which a host last learned in
    /// `incarnation`. The history lacks the ids between a backup and its restore, but their incarnations
    /// do not exceed that restore's counter floor.
    pub fn is_store_id_replaced(&self, id: StoreId, incarnation: Incarnation) -> bool {
        self.store.replaced_store_ids.contains(&id)
            || incarnation.0 <= self.store.acceptance_counter_floor
    }

    /// Returns whether the id is still that of a restored backup. The lost cluster may have replaced
    /// it, so that several stores hold its marker.
    pub fn is_store_id_from_backup(&self) -> bool {
        self.is_importing() && self.store_id() == self.store.backup_store_id
    }

    /// Returns whether the importer is running. It may start again in another store, whereas the state of
    /// a replay belongs to the store whose archive it came from.
    pub fn is_importing(&self) -> bool {
        self.recovery_phase.is_some() && !self.is_replaying()
    }

    /// Returns the current id, if a recovery has bound the store and the hosts have not confirmed it.
    /// It may then be a bucket from which the lost cluster had moved.
    pub fn get_unconfirmed_store_id(&self) -> Option<StoreId> {
        self.store_id().filter(|_| self.store.is_store_unconfirmed)
    }

    /// Returns the address at which `replica_id` has reached the store of the current id.
    pub fn get_store_address(&self, replica_id: u64) -> Option<&str> {
        self.store.store_addresses.get(&replica_id).map(String::as_str)
    }

    /// Returns whether `timeline` precedes the current one in the history of this state.
    pub fn is_timeline_replaced(&self, timeline: TimelineId) -> bool {
        self.store.replaced_store_ids.contains(&timeline)
    }

    /// Returns the latest timeline that an operator has given up during a recovery.
    pub fn get_abandoned_timeline(&self) -> Option<TimelineId> {
        self.store.abandoned_timeline
    }

    /// Returns whether a recovery may continue although its bucket lacks a part of `timeline`.
    pub fn is_timeline_abandoned(&self, timeline: TimelineId) -> bool {
        Some(timeline) <= self.store.abandoned_timeline
    }

    pub(crate) fn open_timeline(
        &mut self,
        former: Option<TimelineId>,
        timeline: TimelineId,
        addresses: BTreeMap<u64, String>,
        basis: BindingBasis,
    ) -> Result<(), Refusal> {
        if self.store_id() != Some(timeline) {
            if self.store_id() != former || Some(timeline) < former {
                return Err(Refusal::StaleObservation);
            }
            self.store.replaced_store_ids.extend(self.store.store_id.replace(timeline));
            self.store.store_addresses.clear();
            self.store.seal_index = None;
            self.recovery.replay.timeline = (basis == BindingBasis::Replay).then_some(timeline);
            if basis != BindingBasis::Marker {
                self.store.is_store_accepted = basis == BindingBasis::Acceptance;
            }
            if basis != BindingBasis::Replay && self.recovery_phase.is_some() {
                self.store.is_store_unconfirmed = true;
                // The steps of a recovery so far may have used another store.
                self.recovery_phase = Some(RecoveryPhase::Restored);
            }
        }
        self.store.store_addresses.extend(addresses);
        Ok(())
    }

    /// Returns the fields of `timeline`, if it is the current one.
    fn get_timeline_fields(&mut self, timeline: TimelineId) -> Result<&mut ClusterFields, Refusal> {
        if self.store_id() != Some(timeline) {
            return Err(Refusal::StaleObservation);
        }
        Ok(&mut self.store)
    }
}
