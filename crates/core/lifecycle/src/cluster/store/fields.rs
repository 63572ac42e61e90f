//! The replicated fields of the binding to the object store.

use imbl::{OrdMap, OrdSet};
use sandplane_encoding::Numbered;

use super::StoreId;
use crate::LogIndex;

/// Part of the cluster's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct ClusterFields {
    #[tag(1)]
    pub(crate) store_id: Option<StoreId>,
    /// The earlier values of `store_id`. Each move, restore and accepted store adds one.
    #[tag(2)]
    pub(crate) replaced_store_ids: OrdSet<StoreId>,
    /// The address at which each replica has reached the store of `store_id`.
    #[tag(3)]
    pub(crate) store_addresses: OrdMap<u64, String>,
    /// The `store_id` of the backup that was restored last.
    #[tag(4)]
    pub(crate) backup_store_id: Option<StoreId>,
    /// Whether a recovery has bound the store, and the hosts have not confirmed it since.
    #[tag(5)]
    pub(crate) is_store_unconfirmed: bool,
    /// Whether the store, or one that it is a copy of, needed an acceptance since the latest restore.
    #[tag(6)]
    pub(crate) is_store_accepted: bool,
    /// The `counter_floor` of the latest restored backup in this state's history that had `is_store_accepted`.
    #[tag(7)]
    pub(crate) acceptance_counter_floor: u64,
    /// The latest timeline that an operator has given up during a recovery.
    #[tag(8)]
    pub(crate) abandoned_timeline: Option<StoreId>,
    /// The index of the command that has sealed the timeline `store_id`.
    #[tag(9)]
    pub(crate) seal_index: Option<LogIndex>,
}
