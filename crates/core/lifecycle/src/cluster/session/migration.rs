//! Moving a running VM to another host without the store (R33, R34).
//!
//! The session stays `active` under its epoch until the destination's VM is activated. That VM's id
//! fences the migration: once it is retired, no report can activate it, so the source may run again.

use sandplane_encoding::Numbered;
use sandplane_testpoint::record_coverage;

use super::fields::SessionExtension;
use super::{Eviction, Placement};
use crate::cluster::transaction::Transaction;
use crate::{
    Candidate, ClusterState, Epoch, Host, HostId, HostState, Integrity, LogIndex, MigrationVms,
    Refusal, RestoreFailure, RestoreFailureKind, Session, SessionId, SessionState, VmId,
    truncate_message,
};

/// Part of a session's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionFields {
    #[tag(1)]
    pub(crate) current: Option<Migration>,
    /// The id of the latest destination VM. It exceeds the epoch unless that VM was activated.
    #[tag(2)]
    reserved_vm: VmId,
    /// Whether the activated VM's host drains, and has to choose between a migration and an eviction.
    #[tag(3)]
    pub(crate) is_departure_requested: bool,
    /// The epoch that the latest completed migration has replaced.
    #[tag(4)]
    migrated_epoch: Option<Epoch>,
    /// Why the latest migration was aborted.
    #[tag(5)]
    failure: Option<String>,
}

/// A migration in progress.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub(crate) struct Migration {
    #[tag(1, required)]
    pub(crate) destination: Placement,
    #[tag(2)]
    epoch: Epoch,
    /// The source is frozen only once this entry is archived, so a recovery knows of every migration
    /// that can have ended.
    #[tag(3)]
    pub(crate) index: LogIndex,
}

impl Session {
    pub(crate) fn get_migration(&self) -> Option<&Migration> {
        self.extension().migration.current.as_ref()
    }

    /// Returns the two VMs of the migration in progress.
    pub fn get_migration_vms(&self) -> Option<MigrationVms> {
        let destination = self.get_migration()?.destination.vm;
        Some(MigrationVms { source: self.activated.as_ref()?.placement.vm, destination })
    }

    /// Returns whether its latest completed migration began at `epoch`.
    pub fn has_migrated_from(&self, epoch: Epoch) -> bool {
        self.extension().migration.migrated_epoch == Some(epoch)
    }

    /// Returns why its latest migration was aborted.
    pub fn get_migration_failure(&self) -> Option<&str> {
        self.extension().migration.failure.as_deref()
    }

    /// Returns the highest of its epoch and the ids of all its VMs.
    pub(crate) fn get_issued_epoch(&self) -> Epoch {
        self.epoch.max(Epoch(self.extension().migration.reserved_vm.0))
    }

    pub(crate) fn is_migration_destination(&self, placement: &Placement) -> bool {
        self.get_migration().is_some_and(|migration| migration.destination == *placement)
    }

    /// Retires the destination's VM, which has never run. The VM of a draining host is then evicted.
    pub(crate) fn abort_migration(&mut self, cause: &str) {
        let Some(Migration { destination, .. }) = self.get_migration().cloned() else { return };
        record_coverage("migration_aborted");
        let failure = format!("the migration to host {} was aborted: {cause}", destination.host);
        let fields = &mut self.extension_mut().migration;
        (fields.current, fields.failure) = (None, Some(truncate_message(failure)));
        if fields.is_departure_requested {
            record_coverage("failed_migration_became_eviction");
            self.start_eviction(Eviction::Drain);
        }
        self.retire(destination, false);
    }

    /// Forgets a migration in a recovery. Its destination may have run, so that is not retired.
    pub(crate) fn forget_migration(&mut self) {
        if self.get_migration().is_some() {
            record_coverage("recovery_found_migration");
            self.extension_mut().migration.current = None;
        }
    }
}

impl ClusterState {
    /// Returns the reason for which the activated VM of `session` cannot migrate.
    pub(super) fn check_migration_source(&self, session: &Session) -> Result<(), String> {
        let state = session.state();
        let Some(vm) = session.activated.as_ref().filter(|_| state == SessionState::Active) else {
            return Err(format!("the session is {state}"));
        };
        let cause = if !self.has_version5_rules() {
            "some nodes run an earlier release"
        } else if self.hosts[&vm.placement.host].incarnation != vm.placement.incarnation {
            "the agent of the session's host has restarted"
        } else if session.has_deferred_drain() {
            "a drain is evicting the session"
        } else if session.has_epoch_alarm() {
            "the session has an epoch alarm"
        } else if session.is_unverified || session.is_rewrite_required() {
            "the VM must rewrite its snapshot first"
        } else if session.saved().is_some_and(|saved| saved.integrity != Integrity::Intact) {
            "the saved snapshot may be damaged"
        } else {
            return Ok(());
        };
        Err(cause.to_owned())
    }

    fn check_migration(&self, session: &Session, migration: &Migration) -> Result<(), String> {
        self.check_migration_source(session)?;
        let host = &self.hosts[&migration.destination.host];
        if session.epoch != migration.epoch {
            Err(format!("the epoch has risen to {}", session.epoch))
        } else if host.incarnation != migration.destination.incarnation {
            Err("its agent has restarted".to_owned())
        } else if host.state() != HostState::Ready {
            Err(format!("that host is {}", host.state()))
        } else {
            Ok(())
        }
    }

    /// Returns `pinned_host`, or else a healthy host other than that of `session`.
    fn choose_destination(
        &self,
        session: &Session,
        pinned_host: Option<&HostId>,
        candidates: &[Candidate],
    ) -> Option<&Host> {
        if let Some(id) = pinned_host {
            return self.get_host(id).filter(|host| host.can_start(session));
        }
        if session.extension().migration.is_departure_requested {
            return self.choose_drain_destination(session, false, candidates);
        }
        let is_eligible = |host: &Host| Some(&host.id) != session.host() && host.faults.is_empty();
        self.choose_named_candidate(session, candidates, is_eligible)
            .or_else(|| self.find_least_loaded_host(session, true, is_eligible))
    }

    /// Returns the best of the `candidates` that name a host which passes `filter`.
    pub(super) fn choose_named_candidate(
        &self,
        session: &Session,
        candidates: &[Candidate],
        filter: impl Fn(&Host) -> bool,
    ) -> Option<&Host> {
        let candidates = candidates.iter().filter(|candidate| {
            candidate.host.as_ref().and_then(|id| self.get_host(id)).is_some_and(&filter)
        });
        self.choose_candidate(session, &Vec::from_iter(candidates.cloned()))
    }
}

impl Transaction<'_> {
    /// A repeat joins the migration of `epoch`, also once that has completed.
    pub(crate) fn migrate(
        &mut self,
        id: &SessionId,
        epoch: Epoch,
        host: Option<&HostId>,
        candidates: &[Candidate],
    ) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            session.check_not_dead()?;
            let is_requested = |other: Option<&HostId>| host.is_none() || host == other;
            if session.has_migrated_from(epoch) && is_requested(session.host()) {
                return Ok(());
            }
            session.check_epoch(epoch)?;
            host.map(|id| transaction.state.require_host(id)).transpose()?;
            transaction.state.check_migration_source(session).map_err(Refusal::NotMigratable)?;
            match session.get_migration().map(|migration| &migration.destination.host) {
                Some(other) if is_requested(Some(other)) => Ok(()),
                Some(other) => {
                    Err(Refusal::NotMigratable(format!("it is migrating to host {other}")))
                }
                None if host == session.host() => Ok(()),
                None => transaction.start_migration(session, host, candidates),
            }
        })
    }

    fn start_migration(
        &self,
        session: &mut Session,
        pinned_host: Option<&HostId>,
        candidates: &[Candidate],
    ) -> Result<(), Refusal> {
        let host = self.state.choose_destination(session, pinned_host, candidates);
        self.assign_destination(session, host.ok_or(Refusal::NoCapacity)?);
        Ok(())
    }

    pub(super) fn assign_destination(&self, session: &mut Session, host: &Host) {
        record_coverage("migration_started");
        let vm = VmId(session.get_issued_epoch().next().0);
        let destination = Placement { vm, host: host.id.clone(), incarnation: host.incarnation };
        let migration = Migration { destination, epoch: session.epoch, index: self.index() };
        let fields = &mut session.extension_mut().migration;
        (fields.current, fields.reserved_vm, fields.failure) = (Some(migration), vm, None);
    }

    /// Replaces the destination's VM of any migration in progress, since it has restored a former saved snapshot.
    pub(crate) fn restart_migration(&self, session: &mut Session) {
        let Some(Migration { destination, .. }) = session.get_migration().cloned() else { return };
        let is_drain = session.extension().migration.is_departure_requested;
        if self.start_migration(session, Some(&destination.host), &[]).is_ok()
            || (is_drain && self.start_migration(session, None, &[]).is_ok())
        {
            record_coverage("migration_restarted");
            session.retire(destination, false);
        } else {
            session.abort_migration(
                "the source saved a checkpoint first, and that host has no room to restore it",
            );
        }
    }

    /// Activates the destination's VM, which holds the state of the frozen source.
    pub(crate) fn complete_migration(&self, session: &mut Session) {
        let (Some(migration), Some(source)) =
            (session.get_migration().cloned(), session.activated.clone())
        else {
            return;
        };
        record_coverage("migration_completed");
        let destination = migration.destination;
        let (reserved_vm, migrated_epoch) = (destination.vm, Some(session.epoch));
        session.extension_mut().migration =
            SessionFields { reserved_vm, migrated_epoch, ..SessionFields::default() };
        session.epoch = session.get_issued_epoch();
        session.retire_activated_vm();
        session.set_activated_vm(destination, self.index(), None);
        session.set_template_suspect(self.state.has_damaged_template(session));
        session
            .activated
            .iter_mut()
            .for_each(|vm| vm.pending_checkpoint = source.pending_checkpoint);
    }

    /// Applies the failure of the destination's restore.
    pub(crate) fn fail_migration(&self, session: &mut Session, failure: &RestoreFailure) {
        if failure.kind == RestoreFailureKind::DamagedRead {
            session.request_verification(self.index());
        }
        session.abort_migration(&failure.message);
    }

    /// Aborts a migration whose conditions any change of `session`, or of its hosts, has ended.
    pub(crate) fn reconcile_migration(&self, session: &mut Session) {
        // The commands that activated the destination may be among the lost ones.
        if session.extension().migration == SessionFields::default()
            || self.state.is_log_lost()
            || self.state.recovery_phase.is_some_and(|phase| !phase.admits_reports())
        {
            return;
        }
        let source = session.activated.as_ref().map(|vm| &self.state.hosts[&vm.placement.host]);
        if !source.is_some_and(|host| host.is_draining()) {
            session.extension_mut().migration.is_departure_requested = false;
        }
        if let Some(Err(cause)) =
            session.get_migration().map(|it| self.state.check_migration(session, it))
        {
            session.abort_migration(&cause);
        }
        // The host could refuse an idle eviction.
        if session.activated.as_ref().is_some_and(|vm| vm.eviction.is_some())
            && std::mem::take(&mut session.extension_mut().migration.is_departure_requested)
        {
            session.start_eviction(Eviction::Drain);
        }
        if session.placements().next().is_none() && session.get_issued_epoch() == session.epoch {
            session.extension_mut().migration = SessionFields::default();
            session.extension.take_if(|extension| **extension == SessionExtension::default());
        }
    }
}
