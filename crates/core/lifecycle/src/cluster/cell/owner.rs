//! The function from a session id to the cell that may create it.

use serde::{Deserialize, Serialize};

use crate::{SessionId, TENANT_SEPARATOR};

/// The number of a cell in its region. Cells are numbered from 1, in the order in which they were added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellNumber(pub u8);

impl std::fmt::Display for CellNumber {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl CellNumber {
    /// The cell that numbers the others, and has the authoritative tenants, keys and templates.
    pub const FIRST: Self = Self(1);
    /// The last cell of the largest region.
    pub const MAX: Self = Self(64);

    /// Returns the start of the session ids that name this cell.
    pub fn format_id_prefix(self) -> String {
        format!("cell{self}-")
    }

    /// Returns the cells before this one, in ascending order.
    pub fn list_predecessors(self) -> impl DoubleEndedIterator<Item = Self> {
        (1..self.0).map(Self)
    }
}

impl SessionId {
    /// Ownership ignores the tenant, so that a router needs no authentication to find the owner.
    fn get_unqualified_text(&self) -> &str {
        self.as_str().split_once(TENANT_SEPARATOR).map_or(self.as_str(), |(_, name)| name)
    }

    /// Returns the cell whose [`CellNumber::format_id_prefix`] begins this id.
    pub fn get_named_cell(&self) -> Option<CellNumber> {
        let (digits, _) = self.get_unqualified_text().strip_prefix("cell")?.split_once('-')?;
        digits.parse().ok().filter(|_| !digits.starts_with('0')).map(CellNumber)
    }

    /// Returns the cell that may create this id in a region whose last cell is `last_cell`. An added cell
    /// takes an equal share from each other one, and no id moves between those. The result is part of
    /// the stored format.
    pub fn compute_owner(&self, last_cell: CellNumber) -> CellNumber {
        if let Some(cell) = self.get_named_cell().filter(|cell| *cell <= last_cell) {
            return cell;
        }
        let hash = u64::from(crc32fast::hash(self.get_unqualified_text().as_bytes()));
        let is_taken_by = |number: &u8| {
            mix_bits(hash << 8 | u64::from(*number)).is_multiple_of(u64::from(*number))
        };
        (2..=last_cell.0).rev().find(is_taken_by).map_or(CellNumber::FIRST, CellNumber)
    }

    /// Returns the cell that owned this id before `owner` was added.
    pub fn compute_former_owner(&self, owner: CellNumber) -> Option<CellNumber> {
        owner.list_predecessors().next_back().map(|last_cell| self.compute_owner(last_cell))
    }
}

/// The finalizer of SplitMix64.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
