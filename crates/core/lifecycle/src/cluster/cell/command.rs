//! The commands that add a cell to a region, in their order. A reply to each waits for the archive.

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{CellMember, CellNumber, ClusterId, Refusal, Region, SessionId};

/// A step of a cell's addition. Each accepts a repeat.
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
    /// Records that these ids stay in the given cell.
    #[tag(4)]
    ImportIds(CellNumber, Vec<SessionId>),
    /// Records that all ids of this former owner are imported. The cell then creates its other ones.
    #[tag(5)]
    FinishImport(CellNumber),
}

impl CellCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::Reserve(region_id) => transaction.reserve_cell(region_id),
            Self::AddMember(member) => transaction.add_member(member),
            Self::SetRegion(region) => transaction.set_region(region),
            Self::ImportIds(holder, ids) => transaction.import_ids(holder, ids),
            Self::FinishImport(source) => transaction.finish_import(source),
        }
    }
}

impl SubjectCommand for CellCommand {}
