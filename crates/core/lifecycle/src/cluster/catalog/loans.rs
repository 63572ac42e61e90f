//! What entries and their children keep of another session's objects (R35).
//!
//! An entry is a saved snapshot, a child begins as its entry, and a new snapshot refers only to what
//! its session's roots refer to and to its own objects. So an object that no root reaches in one state
//! is unreachable in every later state, whoever wrote it.

use std::collections::BTreeSet;

use sandplane_testpoint::is_bug_planted;

use super::entries::Entry;
use crate::cluster::transaction::Transaction;
use crate::{ClusterState, LogIndex, Refusal, SessionId, SnapshotId, SnapshotRef};

/// The claim of one entry, with its children, on the objects of one lender.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Loan {
    /// The entry.
    pub entry: LogIndex,
    /// It needs no object of a later capture of the lender.
    pub newest_writer: SnapshotId,
    /// The snapshots whose objects it keeps. `None`: it keeps every object up to `newest_writer`.
    pub roots: Option<BTreeSet<SnapshotRef>>,
}

impl ClusterState {
    fn list_borrowing_entries(&self, lender: &SessionId) -> impl Iterator<Item = LogIndex> {
        let range = (lender.clone(), LogIndex(0))..=(lender.clone(), LogIndex(u64::MAX));
        self.catalog.loans.range(range).map(|(_, entry)| *entry)
    }

    /// Returns whether a named snapshot or another session may need an object of `session`.
    pub fn is_lender(&self, session: &SessionId) -> bool {
        self.list_borrowing_entries(session).next().is_some()
    }

    /// Returns every claim on the objects of `lender`.
    pub fn list_loans(&self, lender: &SessionId) -> impl Iterator<Item = Loan> {
        self.list_borrowing_entries(lender).map(move |id| {
            let entry = &self.catalog.entries[&id];
            Loan { entry: id, newest_writer: entry.lenders[lender], roots: self.find_roots(entry) }
        })
    }

    fn find_roots(&self, entry: &Entry) -> Option<BTreeSet<SnapshotRef>> {
        // Its children inherit nothing that it lacks.
        if let Some(named) = &entry.named_snapshot {
            return Some([named.get_snapshot().clone()].into());
        }
        let mut roots = BTreeSet::new();
        for id in entry.children.iter().filter(|_| !is_bug_planted("r35_collects_by_owner")) {
            roots.extend(self.get_record(id)?.retention()?.roots().iter().cloned());
        }
        Some(roots)
    }
}

impl Transaction<'_> {
    /// Removes `lender` from `entries`, so that a chain of forks keeps only the ancestors that it needs.
    pub(super) fn end_loans(
        &mut self,
        lender: &SessionId,
        counter_floor: u64,
        entries: &[LogIndex],
    ) -> Result<(), Refusal> {
        // A recovery can bring back a child's earlier snapshot.
        if counter_floor != self.state.counter_floor {
            return Err(Refusal::StaleObservation);
        }
        let catalog = &mut self.state.catalog;
        for id in entries {
            catalog.loans.remove(&(lender.clone(), *id));
            catalog.entries.get_mut(id).and_then(|entry| entry.lenders.remove(lender));
        }
        Ok(())
    }
}
