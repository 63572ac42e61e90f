//! What each member of a family must and may contain (R36).
//!
//! Each write stores its own token in a cell that no other write of the family uses. So a read shows
//! exactly which writes a sandbox has.

use std::collections::{BTreeMap, BTreeSet};

use sandplane_lifecycle::{SessionId, SnapshotName, VmSize};
use sandplane_protocol::guest::Device;

use crate::monitor::{Finding, require};

const CELL_BYTES: u64 = 8;
/// The number of cells in the smallest devices.
pub(super) const MAX_WRITE_COUNT: u64 = 2 * VmSize::ALIGNMENT_BYTES / CELL_BYTES;
/// A prime that spreads consecutive writes over the pages.
const CELL_STRIDE: u64 = 521;

/// The number of a write within its family.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WriteId(pub(super) u64);

impl WriteId {
    pub(super) fn locate_cell(self, size: VmSize) -> (Device, u64) {
        let (device, device_bytes) = match self.0 % 2 {
            0 => (Device::Memory, size.memory_bytes),
            _ => (Device::Disk, size.disk_bytes),
        };
        (device, (self.0 / 2 * CELL_STRIDE * CELL_BYTES) % device_bytes)
    }

    pub(super) fn to_token(self) -> [u8; CELL_BYTES as usize] {
        (0xf0f0_cafe_0000_0000 + self.0).to_le_bytes()
    }
}

/// The model of a session or of a named snapshot.
#[derive(Clone, Debug, Default)]
pub(super) struct Contents {
    /// The writes that it began with. No rollback loses them.
    inherited: BTreeSet<WriteId>,
    /// Its own acknowledged writes, each with the rollback count of its binding.
    pub(super) acknowledged: BTreeMap<WriteId, u64>,
    /// Every write that was sent to it, or to an ancestor before the reply that created its child.
    pub(super) sent: BTreeSet<WriteId>,
}

impl Contents {
    /// Returns the writes that it has while its rollback count is `rollback_count`.
    fn list_required(&self, rollback_count: Option<u64>) -> impl Iterator<Item = &WriteId> {
        let own =
            self.acknowledged.iter().filter(move |(_, count)| Some(**count) == rollback_count);
        self.inherited.iter().chain(own.map(|(write, _)| write))
    }

    /// Returns the model of a child. `self` is the parent's before the request, and `after` is the
    /// parent's at the reply, after which it had `rollback_count`.
    pub(super) fn derive_child(&self, after: &Self, rollback_count: Option<u64>) -> Self {
        let inherited = self.list_required(rollback_count).copied().collect();
        Self { inherited, acknowledged: BTreeMap::new(), sent: after.sent.clone() }
    }

    /// Checks the writes that a read has `found`. `self` is the model before it, and `after` after it.
    pub(super) fn check_read(
        &self,
        after: &Self,
        rollback_count: u64,
        found: &BTreeSet<WriteId>,
    ) -> Result<(), Finding> {
        let lost = self.list_required(Some(rollback_count)).find(|write| !found.contains(write));
        require!(
            lost.is_none(),
            P5,
            "fork_lacks_write",
            "it lacks {lost:?}, which was acknowledged"
        );
        let foreign = found.difference(&after.sent).next();
        require!(
            foreign.is_none(),
            P5,
            "fork_has_foreign_write",
            "it has {foreign:?}, which went to another session after its creation"
        );
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct FamilyModel {
    /// Every session whose creation was acknowledged.
    pub(super) sessions: BTreeMap<SessionId, Contents>,
    /// Those that a fork has created.
    pub(super) fork_ids: BTreeSet<SessionId>,
    /// Those for which no delete was sent.
    pub(super) live_ids: Vec<SessionId>,
    /// The acknowledged snapshots for which no delete was sent.
    pub(super) snapshots: BTreeMap<SnapshotName, Contents>,
    pub(super) write_count: u64,
    /// The number of generated session ids and snapshot names.
    pub(super) name_count: u64,
}

impl FamilyModel {
    pub(super) fn add_session(&mut self, id: SessionId, contents: Contents) {
        self.live_ids.push(id.clone());
        self.sessions.insert(id, contents);
    }
}
