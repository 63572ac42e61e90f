//! The policies of a session whose confirmed updates a recovery may have lost.
//!
//! Only the log has them. The recovered value may be one that its client has since restricted or cancelled, so
//! each policy gets the value that permits nothing, until a client sets it again.

use sandplane_testpoint::is_bug_planted;

use crate::cluster::transaction::Transaction;
use crate::{Generation, NetworkPolicy, Session, SessionNetwork};

impl Transaction<'_> {
    /// Closes the network of `session`, makes its rollbacks manual, and removes its expiry.
    pub(super) fn reset_policies(&self, session: &mut Session) {
        if !self.state.has_version6_rules()
            || session.deleted_at_epoch.is_some()
            || is_bug_planted("r37_import_keeps_policies")
        {
            return;
        }
        // A late duplicate of a lost update must not apply again.
        let floor = Generation(self.state.counter_floor);
        let generation = session.network().generation.next().max(floor);
        session.extension_mut().network = SessionNetwork::new(NetworkPolicy::CLOSED, generation);
        session.reset_rollback_policy(floor);
        session.reset_expiry(floor);
    }

    /// Resets what a recovery before rules version 6 has left in `session`, at the switch to that version.
    /// Returns whether `session` has changed.
    pub(crate) fn upgrade_recovered_policies(&self, session: &mut Session) -> bool {
        if session.needs_search() {
            self.reset_policies(session);
            return true;
        }
        // Those rules let nothing expire after such a recovery, so a cancelled expiry did no harm.
        let may_be_cancelled = self.state.recovery.whole_history_floor != self.state.counter_floor
            && session.first_epoch.0 < self.state.counter_floor
            && session.expiry_policy() != Default::default();
        if may_be_cancelled {
            session.reset_expiry(Generation::default());
        }
        may_be_cancelled
    }
}
