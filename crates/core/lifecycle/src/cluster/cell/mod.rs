//! The cluster as one cell of a region (R40).
//!
//! [`SessionId::compute_owner`] names the only cell that may create an id. An added cell takes ids from each
//! earlier one. That *former owner* first archives the new members, and so stops creating them. The new
//! owner then imports those of them that were ever used, and only then creates the others. Sessions never move.

pub(crate) mod command;
pub(crate) mod owner;

use std::collections::{BTreeMap, BTreeSet};

use imbl::{OrdMap, OrdSet};
use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use super::transaction::Transaction;
use crate::{
    CellNumber, ClusterId, ClusterState, LogIndex, Refusal, ScopedName, SessionId, SessionState,
    SnapshotName,
};

/// The number of fences among which one tenant's snapshot names are divided.
const NAME_FENCE_COUNT: u32 = 4096;
/// Exceeds every log index, and leaves room for later changes of the region.
const MAX_REGION_VERSION: LogIndex = LogIndex(1 << 62);

/// One cell of a region.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct CellMember {
    /// Its cluster.
    #[tag(1, required)]
    pub cluster: ClusterId,
    /// The base URLs of its coordinators.
    #[tag(2)]
    pub urls: Vec<String>,
}

/// The cells of a region. Only the first cell changes them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Region {
    /// In order of their numbers. None is ever removed.
    #[tag(1)]
    pub members: Vec<CellMember>,
    /// Rises with each change.
    #[tag(2)]
    pub version: LogIndex,
}

impl Region {
    fn get_last_cell(&self) -> CellNumber {
        CellNumber(self.members.len() as u8)
    }

    fn is_later_than(&self, other: &Self) -> bool {
        (self.members.len(), self.version) > (other.members.len(), other.version)
    }

    fn find_cell(&self, cluster: &ClusterId) -> Option<CellNumber> {
        let index = self.members.iter().position(|member| member.cluster == *cluster)?;
        u8::try_from(index + 1).ok().map(CellNumber)
    }
}

/// Part of the cluster's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct CellFields {
    /// The first cell's cluster. A cluster without it owns every id.
    #[tag(1)]
    region_id: Option<ClusterId>,
    /// Empty while the cluster is only reserved.
    #[tag(2)]
    region: Region,
    /// The log index at which `region` was last changed here.
    #[tag(3)]
    region_index: LogIndex,
    /// The former owners whose ids are all in `imported_ids`.
    #[tag(4)]
    finished_imports: OrdSet<CellNumber>,
    /// The ids that were used before this cell owned them, each with the cell that holds it.
    #[tag(5)]
    imported_ids: OrdMap<SessionId, CellNumber>,
    /// The ids whose create was in progress or had failed when another cell took them, and those whose
    /// record an import has lost since. They stay here.
    #[tag(6)]
    retained_ids: OrdSet<SessionId>,
    /// Whether it had any session when a later cell was added.
    #[tag(7)]
    may_hold_foreign_ids: bool,
    /// Whether `region` is from an imported backup or an archive with a gap, and so can lack later cells.
    #[tag(8)]
    is_region_unconfirmed: bool,
    /// The log index of the latest [`crate::CellCommand::FenceSnapshotName`], by [`format_fence_key`].
    #[tag(9)]
    name_fences: OrdMap<String, LogIndex>,
}

/// One cell's knowledge of where a session is, or would be created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionLocation {
    /// In this cell, and in no other.
    Cell(CellNumber),
    /// Unknown. This other cell may know.
    Referral(CellNumber),
}

fn refuse(message: impl std::fmt::Display) -> Refusal {
    Refusal::CellConflict(message.to_string())
}

/// Names share fences, which bounds the state. A collision costs a retry, and stays within one tenant.
fn format_fence_key(name: &SnapshotName) -> String {
    let hash = crc32fast::hash(name.as_str().as_bytes());
    format!("{}/{}", name.get_tenant(), hash % NAME_FENCE_COUNT)
}

impl ClusterState {
    /// Returns a value that changes whenever another cell is about to create a snapshot with `name`.
    pub fn get_name_fence(&self, name: &SnapshotName) -> LogIndex {
        self.cell.name_fences.get(&format_fence_key(name)).copied().unwrap_or_default()
    }

    /// Returns the id of the region that the cluster belongs to, or is reserved for.
    pub fn get_region_id(&self) -> Option<&ClusterId> {
        self.cell.region_id.as_ref()
    }

    /// Returns the cells that it knows of.
    pub fn get_region(&self) -> &Region {
        &self.cell.region
    }

    /// Returns the log index at which [`Self::get_region`] last changed.
    pub fn get_region_index(&self) -> LogIndex {
        self.cell.region_index
    }

    /// Returns its number, if it is a cell.
    pub fn get_cell_number(&self) -> Option<CellNumber> {
        self.cell.region.find_cell(self.id.as_ref()?)
    }

    /// Returns the earlier cells whose ids it has yet to import.
    pub fn list_pending_imports(&self) -> Vec<CellNumber> {
        let sources = self.get_cell_number().into_iter().flat_map(CellNumber::list_predecessors);
        sources.filter(|source| !self.cell.finished_imports.contains(source)).collect()
    }

    /// Returns whether it creates all of its ids.
    pub fn is_open_cell(&self) -> bool {
        self.get_cell_number().is_some()
            && !self.cell.is_region_unconfirmed
            && self.list_pending_imports().is_empty()
    }

    /// Returns whether it is reserved for a region or imported into one, and has yet to receive the region's cells.
    /// Until then it can lack keys and revocations.
    pub fn is_awaiting_region(&self) -> bool {
        self.cell.region_id.is_some()
            && (self.cell.is_region_unconfirmed || self.get_cell_number().is_none())
    }

    /// Returns the cluster of the first cell of its region, unless that is this one.
    pub fn get_catalog_source(&self) -> Option<&ClusterId> {
        self.get_region_id().filter(|&first| Some(first) != self.id())
    }

    /// Returns whether it can have sessions whose ids a later cell owns.
    pub fn may_hold_foreign_ids(&self) -> bool {
        self.cell.may_hold_foreign_ids
    }

    /// Returns where `id` is, or `None` if the cluster is no cell.
    pub fn locate_session(&self, id: &SessionId) -> Option<SessionLocation> {
        let (own_number, fields) = (self.get_cell_number()?, &self.cell);
        if self.get_session(id).is_some() || fields.retained_ids.contains(id) {
            return Some(SessionLocation::Cell(own_number));
        }
        if let Some(&holder) = fields.imported_ids.get(id) {
            return Some(SessionLocation::Cell(holder));
        }
        if fields.is_region_unconfirmed {
            return Some(SessionLocation::Referral(own_number));
        }
        let owner = id.compute_owner(fields.region.get_last_cell());
        if owner != own_number && !is_bug_planted("r40_former_owner_creates") {
            return Some(SessionLocation::Referral(owner));
        }
        let pending_source = (id.compute_former_owner(own_number))
            .filter(|source| !fields.finished_imports.contains(source));
        Some(pending_source.map_or(SessionLocation::Cell(own_number), SessionLocation::Referral))
    }

    /// Refuses `id` unless no other cell has it or can create it.
    pub fn check_ownership(&self, id: &SessionId) -> Result<(), Refusal> {
        match self.get_cell_number().zip(self.locate_session(id)) {
            None if self.cell.region_id.is_none() => Ok(()),
            None => Err(Refusal::AwaitingRegion),
            Some((own_number, SessionLocation::Cell(cell))) if cell == own_number => Ok(()),
            Some((own_number, SessionLocation::Referral(cell))) if cell == own_number => {
                Err(Refusal::AwaitingRegion)
            }
            Some((own_number, SessionLocation::Cell(cell) | SessionLocation::Referral(cell))) => {
                Err(Refusal::Misdirected(id.clone(), cell, own_number))
            }
        }
    }

    /// Returns the used ids that `target` took when it was added, by the cell that holds them. Those
    /// that have only a tombstone are missing. It scans all sessions.
    ///
    /// For an earlier `target`, it returns the ids that this cell has left to that one.
    pub fn export_ids(
        &self,
        target: CellNumber,
    ) -> Result<BTreeMap<CellNumber, BTreeSet<SessionId>>, Refusal> {
        if self.get_cell_number().is_some_and(|own_number| target < own_number) {
            let ids = self.cell.imported_ids.iter().filter(|(_, holder)| **holder == target);
            return Ok(BTreeMap::from([(target, ids.map(|(id, _)| id.clone()).collect())]));
        }
        let own_number = (self.get_cell_number())
            .filter(|own_number| *own_number < target && target <= self.cell.region.get_last_cell())
            .ok_or_else(|| refuse(format_args!("the cluster knows of no later cell {target}")))?;
        if let Some(source) = self.list_pending_imports().first() {
            return Err(refuse(format_args!(
                "cell {own_number} has not imported the ids of cell {source}"
            )));
        }
        let is_taken = |id: &&SessionId| id.compute_owner(target) == target;
        let records = self.list_session_ids().filter(is_taken);
        let own_ids = (records.filter(|id| !self.hidden_sessions.contains(*id)))
            .chain(self.cell.retained_ids.iter().filter(is_taken));
        let mut ids = BTreeMap::from([(own_number, BTreeSet::from_iter(own_ids.cloned()))]);
        for (id, holder) in self.cell.imported_ids.iter().filter(|(id, _)| is_taken(id)) {
            ids.entry(*holder).or_default().insert(id.clone());
        }
        Ok(ids)
    }

    /// Returns whether a VM of session `id` must not add a record, because another cell may have that id.
    ///
    /// A handover names only the sessions that have a record. The VM of one that an import has lost can
    /// return after it. Until the region is confirmed, any id of a later cell can be such a one.
    pub(crate) fn is_reported_id_foreign(&self, id: &SessionId) -> bool {
        let is_foreign = match self.check_ownership(id) {
            Ok(()) => false,
            Err(Refusal::AwaitingRegion) => self.get_cell_number().is_some_and(|own_number| {
                id.compute_owner(self.cell.region.get_last_cell()) != own_number
            }),
            Err(_) => true,
        };
        is_foreign
            && self.has_version6_rules()
            && !self.get_record(id).is_some_and(|session| session.exists())
            && !is_bug_planted("r40_reported_vm_claims_foreign_id")
    }

    fn has_had_sessions(&self) -> bool {
        self.sessions.len() > 0 || self.has_removed_records()
    }
}

impl Transaction<'_> {
    /// Creates no further id until [`crate::CellCommand::SetRegion`], since a backup can lack later cells.
    pub(crate) fn require_region_confirmation(&mut self) {
        self.state.cell.is_region_unconfirmed = self.state.cell.region_id.is_some();
    }

    /// Gives an imported backup the region that the store records.
    pub(crate) fn recover_region(&mut self, id: ClusterId, region: Region) -> Result<(), Refusal> {
        self.state.cell.region_id = Some(id);
        self.require_region_confirmation();
        if region.is_later_than(&self.state.cell.region) {
            self.store_region(region)?;
            // The search of the store can add sessions from before a handover.
            self.state.cell.may_hold_foreign_ids = true;
        }
        Ok(())
    }

    fn fence_snapshot_name(&mut self, name: &SnapshotName) -> Result<(), Refusal> {
        if self.state.get_region_id().is_none() {
            return Err(refuse("the cluster is no cell"));
        }
        let index = self.index();
        self.state.cell.name_fences.insert(format_fence_key(name), index);
        Ok(())
    }

    fn reserve_cell(&mut self, region_id: ClusterId) -> Result<(), Refusal> {
        match &self.state.cell.region_id {
            Some(current) if *current == region_id => Ok(()),
            Some(current) => Err(refuse(format_args!("the cluster belongs to region {current}"))),
            None if self.state.id.as_ref().is_none_or(|id| *id == region_id) => {
                Err(refuse("the cluster is not initialized, or is the region's first cell"))
            }
            None if self.state.has_had_sessions() => Err(refuse(
                "the cluster has had sessions, so it can only be the first cell of a region",
            )),
            None => {
                self.state.cell.region_id = Some(region_id);
                Ok(())
            }
        }
    }

    fn add_member(&mut self, member: CellMember) -> Result<(), Refusal> {
        let region_id = self.state.get_region_id().unwrap_or(&member.cluster).clone();
        if self.state.id.as_ref() != Some(&region_id) {
            return Err(refuse("only the first cell of a region adds cells"));
        }
        let mut members = self.state.cell.region.members.clone();
        match members.iter_mut().find(|existing| existing.cluster == member.cluster) {
            Some(existing) if *existing == member => return Ok(()),
            Some(existing) => *existing = member,
            None => members.push(member),
        }
        // After an import, the log's index can be below the recorded version.
        let version = self.index().max(self.state.cell.region.version.next());
        self.store_region(Region { members, version })?;
        self.state.cell.region_id = Some(region_id);
        Ok(())
    }

    fn set_region(&mut self, region: Region) -> Result<(), Refusal> {
        let (current, region_id) = (&self.state.cell.region, self.state.get_region_id());
        let mut pairs = current.members.iter().zip(&region.members);
        if region_id.is_none()
            || region_id != region.members.first().map(|first| &first.cluster)
            || pairs.any(|(own, other)| own.cluster != other.cluster)
        {
            return Err(refuse("the members contradict the cluster's region"));
        }
        if self.state.id.as_ref().and_then(|id| region.find_cell(id)).is_none() {
            return Err(refuse("the cluster is not among the members"));
        }
        if region.version > MAX_REGION_VERSION && self.state.has_version6_rules() {
            return Err(Refusal::OutOfRange(format!(
                "version is {}, but must be at most {MAX_REGION_VERSION}",
                region.version
            )));
        }
        let is_complete = region.members.len() >= current.members.len();
        if region.is_later_than(current) {
            self.store_region(region)?;
        }
        self.state.cell.is_region_unconfirmed &= !is_complete;
        Ok(())
    }

    fn store_region(&mut self, region: Region) -> Result<(), Refusal> {
        if region.members.len() > usize::from(CellNumber::MAX.0) {
            return Err(Refusal::OutOfRange(format!(
                "a region has at most {} cells",
                CellNumber::MAX
            )));
        }
        if let Some(member) = region.members.iter().find(|member| member.urls.is_empty()) {
            return Err(Refusal::OutOfRange(format!("cluster {} has no URL", member.cluster)));
        }
        let (state, last_cell) = (&*self.state, region.get_last_cell());
        if state.get_cell_number().is_some() && last_cell > state.cell.region.get_last_cell() {
            let starting_ids = &state.sessions_by_state[SessionState::Resuming as usize];
            let is_being_created = |id: &&SessionId| {
                state.get_session(id).is_some_and(|session| session.is_being_created())
            };
            let retained_ids: Vec<_> = (starting_ids.iter().filter(is_being_created))
                .chain(&state.hidden_sessions)
                .filter(|id| Some(id.compute_owner(last_cell)) != state.get_cell_number())
                .filter(|id| state.check_ownership(id).is_ok())
                .cloned()
                .collect();
            self.state.cell.may_hold_foreign_ids |= self.state.has_had_sessions();
            self.state.cell.retained_ids.extend(retained_ids);
        }
        (self.state.cell.region, self.state.cell.region_index) = (region, self.index());
        Ok(())
    }

    fn check_earlier_cell(&self, cell: CellNumber) -> Result<(), Refusal> {
        if self.state.get_cell_number().is_some_and(|own| (CellNumber::FIRST..own).contains(&cell))
        {
            return Ok(());
        }
        Err(refuse(format_args!("the cluster knows of no earlier cell {cell}")))
    }

    fn import_ids(&mut self, holder: CellNumber, ids: Vec<SessionId>) -> Result<(), Refusal> {
        if self.state.has_version6_rules() && self.state.get_cell_number() == Some(holder) {
            let lost_ids = ids.into_iter().filter(|id| self.state.get_session(id).is_none());
            let lost_ids = Vec::from_iter(lost_ids);
            self.state.cell.retained_ids.extend(lost_ids);
            return Ok(());
        }
        self.check_earlier_cell(holder)?;
        if !is_bug_planted("r40_handover_omits_ids") {
            self.state.cell.imported_ids.extend(ids.into_iter().map(|id| (id, holder)));
        }
        Ok(())
    }

    fn finish_import(&mut self, source: CellNumber) -> Result<(), Refusal> {
        self.check_earlier_cell(source)?;
        self.state.cell.finished_imports.insert(source);
        Ok(())
    }
}
