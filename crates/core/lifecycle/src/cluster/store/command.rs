//! The commands on the cluster's binding to its object store.

use std::collections::BTreeMap;

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{BindingBasis, RecoveryPhase, Refusal, RulesVersion, StoreId, TimelineId};

/// A command on the cluster's binding to its object store.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum StoreCommand {
    /// Records the address of each replica that has proved that it uses the store of this timeline.
    #[tag(1)]
    RecordAddresses(TimelineId, BTreeMap<u64, String>),
    /// Records that most hosts have found the marker of this id, if it is the current one.
    #[tag(2)]
    ConfirmStore(StoreId),
    /// Lets a recovery continue without what its bucket lacks of this timeline and the earlier ones.
    #[tag(3)]
    AbandonTimeline(TimelineId),
    /// Replaces the timeline `former` by the later `timeline`, whose marker is in the store at `addresses`.
    #[tag(4)]
    OpenTimeline {
        /// The expected current timeline.
        #[tag(1)]
        former: Option<TimelineId>,
        /// The new timeline.
        #[tag(2, required)]
        timeline: TimelineId,
        /// The address of each replica that has proved that it uses the store.
        #[tag(3)]
        addresses: BTreeMap<u64, String>,
        /// Why that store has the cluster's objects.
        #[tag(4, required)]
        basis: BindingBasis,
    },
    /// Ends this timeline for a bucket move. No snapshot is recorded until the next is opened.
    #[tag(5)]
    SealTimeline(TimelineId),
}

impl StoreCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::RecordAddresses(timeline, addresses) => {
                transaction.state.get_timeline_fields(timeline)?.store_addresses.extend(addresses);
            }
            Self::OpenTimeline { former, timeline, addresses, basis } => {
                transaction.state.open_timeline(former, timeline, addresses, basis)?;
            }
            Self::ConfirmStore(timeline) => {
                transaction.state.get_timeline_fields(timeline)?.is_store_unconfirmed = false;
                transaction.apply_deferred_retirements();
            }
            Self::AbandonTimeline(timeline) => {
                let abandoned = &mut transaction.state.store.abandoned_timeline;
                if *abandoned < Some(timeline) {
                    *abandoned = Some(timeline);
                    transaction.record_abandoned_revocations();
                }
            }
            Self::SealTimeline(timeline) => {
                let index = transaction.index();
                transaction.state.get_timeline_fields(timeline)?.seal_index.get_or_insert(index);
            }
        }
        Ok(())
    }
}

impl SubjectCommand for StoreCommand {
    fn is_allowed_in(&self, phase: RecoveryPhase, _: RulesVersion) -> bool {
        match self {
            Self::ConfirmStore(_) => phase.admits_hosts(),
            Self::SealTimeline(_) => false,
            Self::RecordAddresses(..) | Self::OpenTimeline { .. } | Self::AbandonTimeline(_) => {
                true
            }
        }
    }
}
