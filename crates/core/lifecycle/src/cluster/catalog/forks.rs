//! Forks: one unnamed entry, and its children (R36).
//!
//! The children are idle and saved when the command is applied, so they depend on no host. Ordinary
//! resumes start them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use crate::cluster::session::transitions::validate_idle_timeout;
use crate::cluster::tenant::check_same_tenant;
use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, DeadReason, LogIndex, PriorityClass, Refusal, SavePoint, Session, SessionId,
    SessionState, SnapshotId, Usage,
};

/// Parameters of [`crate::CatalogCommand::Fork`].
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ForkRequest {
    /// The parent, and the writes that the children must have.
    #[tag(1, required)]
    pub point: SavePoint,
    /// The children's ids.
    #[tag(2)]
    pub ids: Vec<SessionId>,
    /// Their labels, if not the parent's.
    #[tag(3)]
    pub metadata: Option<BTreeMap<String, String>>,
    /// The index of the latest removal of records before the lookups that found no tombstone of `ids`.
    #[tag(4)]
    pub lookup_index: Option<LogIndex>,
    /// Their idle timeout, if not the parent's.
    #[tag(5)]
    pub idle_timeout: Option<Duration>,
    /// Their class, if not the parent's.
    #[tag(40)]
    pub priority: Option<PriorityClass>,
    /// Identifies the client's request, which only a repeat shares. It needs rules version 6.
    #[tag(41)]
    pub body_hash: Option<u64>,
}

impl ForkRequest {
    /// Limit on the length of `ids`.
    pub const MAX_CHILD_COUNT: usize = 1000;
}

impl Session {
    /// Returns whether it is a fork that has not had a VM, or whose first VM is active.
    pub fn is_new_fork(&self) -> bool {
        let has_first_vm =
            self.state() == SessionState::Active && self.saved_id() == Some(SnapshotId::INHERITED);
        self.get_source().is_some() && (self.last_host.is_none() || has_first_vm)
    }
}

impl ClusterState {
    /// Returns whether a request like `request` has created its children, and refuses it if it cannot.
    pub fn is_repeated_fork(&self, request: &ForkRequest) -> Result<bool, Refusal> {
        let is_forked = self.has_forked(&request.point.session, &request.ids)?;
        let mut children = request.ids.iter().filter_map(|id| self.get_session(id));
        match children.find(|child| child.deleted_at_epoch.is_none()) {
            Some(child) if !self.is_child_of(&child, request) => {
                Err(Refusal::SessionExists(child.id.clone()))
            }
            _ => Ok(is_forked),
        }
    }

    /// Returns whether the fork that has created `child` may equal `request`.
    fn is_child_of(&self, child: &Session, request: &ForkRequest) -> bool {
        let ForkRequest {
            ids,
            metadata,
            idle_timeout,
            priority,
            body_hash,
            point: _,
            lookup_index: _,
        } = request;
        if is_bug_planted("r36_other_fork_is_repeat") {
            return true;
        }
        let original_hash = child.get_source().and_then(|source| source.fork_body_hash);
        if let Some((original_hash, body_hash)) = original_hash.zip(*body_hash) {
            return original_hash == body_hash;
        }
        // A fork before rules version 6 has left only its children.
        let ids = BTreeSet::from_iter(ids);
        let mut siblings =
            self.get_source_entry(child).into_iter().flat_map(|entry| &entry.children);
        siblings.all(|id| ids.contains(id))
            && metadata.as_ref().is_none_or(|metadata| child.spec.metadata.to_map() == *metadata)
            && priority.is_none_or(|priority| child.get_priority() == priority)
            && (idle_timeout.is_none()
                || child.idle_timeout == *idle_timeout
                || child.idle_timeout_generation() != Default::default())
    }

    /// Returns whether one fork of `parent` has created all of `ids`, and refuses a fork that cannot.
    fn has_forked(&self, parent: &SessionId, ids: &[SessionId]) -> Result<bool, Refusal> {
        let distinct_count = BTreeSet::from_iter(ids).len();
        if distinct_count != ids.len() || !(1..=ForkRequest::MAX_CHILD_COUNT).contains(&ids.len()) {
            return Err(Refusal::OutOfRange(format!(
                "ids has {} items, of which {distinct_count} are distinct; expected 1 to {} distinct ids",
                ids.len(),
                ForkRequest::MAX_CHILD_COUNT
            )));
        }
        if self.get_session(parent).is_some() {
            ids.iter().try_for_each(|id| self.check_ownership(id))?;
        }
        let mut sessions: Vec<_> = ids.iter().filter_map(|id| self.get_session(id)).collect();
        let existing_count = sessions.len();
        sessions.retain(|session| session.deleted_at_epoch.is_none());
        let Some(first) = sessions.first() else {
            return if existing_count == 0 {
                Ok(false)
            } else {
                Err(Refusal::Dead(DeadReason::Deleted))
            };
        };
        let is_fork = (first.get_source())
            .is_some_and(|source| source.parent == *parent && source.snapshot.is_none());
        let stranger = sessions.iter().find(|session| session.get_source() != first.get_source());
        if !is_fork || stranger.is_some() || existing_count < ids.len() {
            return Err(Refusal::SessionExists(stranger.unwrap_or(first).id.clone()));
        }
        Ok(true)
    }
}

impl Transaction<'_> {
    pub(super) fn fork_session(&mut self, request: ForkRequest) -> Result<(), Refusal> {
        let is_repeat = if self.state.has_version6_rules() {
            self.state.is_repeated_fork(&request)
        } else {
            self.state.has_forked(&request.point.session, &request.ids)
        };
        let ForkRequest { point, ids, metadata, lookup_index, idle_timeout, priority, body_hash } =
            request;
        validate_idle_timeout(idle_timeout)?;
        for id in &ids {
            check_same_tenant(id, &point.session, Refusal::UnknownSession)?;
        }
        ids.iter().try_for_each(|id| self.state.check_lookup(id, lookup_index))?;
        if is_repeat? {
            self.accepted.is_new = false;
            return Ok(());
        }
        if ids
            .iter()
            .filter_map(|id| self.state.get_record(id))
            .any(|failed| failed.has_epoch_alarm())
        {
            return Err(Refusal::EpochAlarm);
        }
        let parent = self.state.require_session(&point.session)?;
        self.state.check_quotas(&parent.id, Usage { sessions: ids.len() as u64, ..Usage::ZERO })?;
        let mut inheritance = self.add_entry(&point, None)?;
        if self.state.has_version6_rules() {
            Arc::make_mut(&mut inheritance.source).fork_body_hash = body_hash;
        }
        if let Some(metadata) = metadata {
            Arc::make_mut(&mut inheritance.spec).metadata = metadata.into();
        }
        for id in ids {
            let mut child = self.create_record(id, inheritance.spec.clone());
            child.inherit(&inheritance, self.index());
            (child.was_activated, child.start_failure) = (true, None);
            child.spec = self.state.shared_specs.share_spec(child.spec, &self.state.templates);
            child.idle_timeout = idle_timeout.or(parent.idle_timeout);
            child.extension_mut().max_unsaved_age = parent.max_unsaved_age();
            child.set_rollback_policy(parent.rollback_policy());
            child.share_initial_policy(parent.network());
            child.set_priority(priority.unwrap_or(parent.get_priority()));
            self.store_session(child);
        }
        Ok(())
    }
}
