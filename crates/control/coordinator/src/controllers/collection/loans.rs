//! Keeping the objects of a session that named snapshots and forks can reach (R35).

use sandplane_lifecycle::{ClusterState, DeadReason, Loan, LogIndex, Refusal, Session};
use sandplane_snapshot::{RestoreError, StoredObject, format_session_prefix};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{CollectionError, Collector};
use crate::handle::get_cluster_id;

impl Collector<'_> {
    /// Removes from `objects`, which are `lender`'s, each that another root in `state` may refer to. If
    /// `lender` is deleted, returns the entries that refer to none of its objects.
    pub(super) async fn exclude_lent_objects(
        &self,
        state: &ClusterState,
        lender: &Session,
        objects: &mut Vec<StoredObject>,
    ) -> Result<Vec<LogIndex>, CollectionError> {
        // A recovery without the whole log may have lost the record of any entry.
        let is_former = |object: &StoredObject| {
            !state.has_whole_history()
                && state.is_incarnation_before_restore(object.writer.incarnation)
        };
        if objects.iter().any(is_former)
            && !is_bug_planted("r35_import_forgets_lenders")
            && self.engine.is_marked_as_lender(lender.id()).await?
        {
            objects.retain(|object| !is_former(object));
        }
        let mut unused_entries = Vec::new();
        for loan in state.list_loans(lender.id()) {
            if !self.exclude_loan(state, lender, &loan, objects).await? {
                unused_entries.push(loan.entry);
            }
        }
        Ok(unused_entries)
    }

    /// Removes from `objects` each that `loan` keeps. Returns `false` if the loan can end.
    async fn exclude_loan(
        &self,
        state: &ClusterState,
        lender: &Session,
        loan: &Loan,
        objects: &mut Vec<StoredObject>,
    ) -> Result<bool, CollectionError> {
        let prefix = format_session_prefix(get_cluster_id(state)?, lender.id());
        let is_claimed = |object: &StoredObject| object.writer <= loan.newest_writer;
        let mut is_used = loan.roots.is_none() || lender.dead_reason() != Some(DeadReason::Deleted);
        let mut has_all_references = loan.roots.is_some();
        for root in loan.roots.iter().flatten() {
            if is_used && !objects.iter().any(is_claimed) {
                break;
            }
            match self.engine.read_references(root).await {
                Ok(references) => {
                    is_used |= references.iter().any(|key| key.starts_with(&prefix));
                    let count = objects.len();
                    objects.retain(|object| !references.contains(&object.key));
                    if objects.len() < count {
                        record_coverage("lent_object_kept");
                    }
                }
                Err(RestoreError::Corrupt(_) | RestoreError::Incompatible(_)) => {
                    // A root that was replaced may have been collected, and a retry reads its successor.
                    let current_state = self.node.read(Clone::clone);
                    if !current_state.list_loans(lender.id()).any(|current| current == *loan) {
                        return Err(Refusal::StaleObservation.into());
                    }
                    (is_used, has_all_references) = (true, false);
                    break;
                }
                Err(error) => return Err(error.into()),
            }
        }
        if !has_all_references {
            objects.retain(|object| !is_claimed(object));
        }
        Ok(is_used)
    }
}
