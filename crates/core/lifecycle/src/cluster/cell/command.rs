//! The commands of a cell. Those that add it to a region are in their order. A reply to each waits for the archive.

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{CellMember, CellNumber, ClusterId, Refusal, Region, SessionId, SnapshotName};

/// A step of a cell's addition, or of another cell's snapshot. Each accepts a repeat.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum CellCommand {
    /// Makes an empty cluster refuse all creates, so that the region with this id can add it.
    #[tag(1)]
    Reserve(ClusterId),
    /// In the first cell: appends a member, or replaces its URLs. A cluster founds a region by adding itself.
    #[tag(2)]
    AddMember(CellMember),
    /// Copies the first cell's members, unless they are outdated. The cell then creates no id of a later one.
    #[tag(3)]
    SetRegion(Region),
    /// Records that these ids stay in the given cell. From rules version 6 on, that can be this one.
    #[tag(4)]
    ImportIds(CellNumber, Vec<SessionId>),
    /// Records that all ids of this former owner are imported. The cell then creates its other ones.
    #[tag(5)]
    FinishImport(CellNumber),
    /// Makes the creates of a snapshot with this name fail that routers have begun in this cell.
    #[tag(6)]
    FenceSnapshotName(SnapshotName),
}

impl CellCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::Reserve(region_id) => transaction.reserve_cell(region_id),
            Self::AddMember(member) => transaction.add_member(member),
            Self::SetRegion(region) => transaction.set_region(region),
            Self::ImportIds(holder, ids) => transaction.import_ids(holder, ids),
            Self::FinishImport(source) => transaction.finish_import(source),
            Self::FenceSnapshotName(name) => transaction.fence_snapshot_name(&name),
        }
    }
}

impl SubjectCommand for CellCommand {}
