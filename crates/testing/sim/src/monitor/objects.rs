//! Checks at each change of the object store.

use sandplane_lifecycle::{DeadReason, Incarnation, Session, SessionId, SnapshotId, VmId};
use sandplane_runtime_sim::{Machine, StoreEvent};
use sandplane_testpoint::record_coverage;

use super::paging::check_page_source;
use super::truth::SessionTruth;
use super::unreported::is_unreported_hint;
use super::{Finding, Monitor, find_activated_vm, require};
use crate::Trigger;

/// Returns the session and the writing VM of `PREFIX/CLUSTER/sessions/SESSION/VM-.../NAME`.
pub(crate) fn parse_session_key(key: &str) -> Option<(SessionId, VmId)> {
    let (session, _) = key.split_once("/sessions/")?.1.split_once('/')?;
    Some((session.parse().ok()?, parse_writer(key)?.vm))
}

/// Returns the capture that wrote a session's object.
pub(crate) fn parse_writer(key: &str) -> Option<SnapshotId> {
    let mut numbers = key.rsplit('/').nth(1)?.split('-').map(|number| number.parse().ok());
    let (vm, incarnation) = (VmId(numbers.next()??), Incarnation(numbers.next()??));
    Some(SnapshotId { vm, incarnation, sequence: numbers.next()?? })
}

impl Monitor {
    pub(super) fn observe_store_event(&self, machine: &Machine, key: &str, event: StoreEvent) {
        self.observe_archive_event(key, event);
        // No promise within the fault model depends on a hint, and each is overwritten in place.
        if key.split('/').nth(2) == Some("hints") {
            return;
        }
        let owner = parse_session_key(key);
        let session = owner.as_ref().map(|(session, _)| session);
        if !matches!(event, StoreEvent::PutStarted | StoreEvent::PutEnded) {
            let text = format_args!("{event:?} by {}: {key}", machine.name());
            self.timeline.record_at("store", session, text);
        }
        let state = &mut *self.state.lock();
        if !matches!(event, StoreEvent::PutStarted | StoreEvent::PutEnded) {
            state.damage.set_damage(key, None, self.world.now());
        }
        let mut truth = session.and_then(|id| state.sessions.get_mut(id));
        // A PUT of an object that a saved snapshot has needed is a repair from a cache, and no VM's upload.
        let put = (machine.name().to_owned(), key.to_owned());
        let is_saved = || {
            let writer =
                truth.as_ref().zip(owner.as_ref()).and_then(|(it, (_, id))| it.vms.get(id));
            writer.is_some_and(|vm| vm.saved_keys.iter().any(|keys| keys.contains(key)))
        };
        match (event, state.repair_puts.iter().position(|repair| *repair == put)) {
            (StoreEvent::PutStarted, _) if is_saved() => return state.repair_puts.push(put),
            (StoreEvent::PutEnded, Some(index)) => return drop(state.repair_puts.remove(index)),
            _ => {}
        }
        if let Some((truth, id)) =
            truth.as_mut().filter(|_| is_unreported_hint(key)).zip(parse_writer(key))
        {
            truth.unreported.observe_hint(id, self.store.get_object(key).as_deref());
        }
        let writer =
            truth.as_mut().zip(owner.as_ref()).and_then(|(it, (_, id))| it.vms.get_mut(id));
        match (event, writer) {
            (StoreEvent::PutStarted, Some(vm)) => {
                vm.put_count += 1;
                state.host_puts.entry(vm.host).or_default().in_flight_count += 1;
            }
            (StoreEvent::PutEnded, Some(vm)) => {
                vm.put_count -= 1;
                vm.ended_put_count += 1;
                let host_puts = state.host_puts.entry(vm.host).or_default();
                host_puts.in_flight_count -= 1;
                host_puts.ended_count += 1;
            }
            (StoreEvent::Stored { is_late: true }, _) => record_coverage("late_put_applied"),
            (StoreEvent::Deleted { is_late: true }, _) => record_coverage("late_delete_applied"),
            (StoreEvent::Stored { .. }, Some(vm)) if key.ends_with(".manifest") => {
                self.fire_trigger(Trigger::Manifest, vm.host);
            }
            _ => {}
        }
        // The replay of the archive is checked instead.
        if !(key.starts_with("archive/") && self.store.is_condition_ignored()) {
            self.report_result(session, check_object_change(truth.as_deref(), key, event));
        }
        if matches!(event, StoreEvent::Deleted { .. }) {
            self.report_result(None, state.check_template_object(key));
        }
        if let Some(id) = session
            && let Some(truth) = state.sessions.get(id)
            && matches!(event, StoreEvent::Deleted { .. })
        {
            let record = state.committed.get_record(id);
            let record = record.as_deref();
            self.report_result(session, check_page_source(truth, record, key));
            self.report_result(session, check_newest_capture(truth, record, key));
            self.report_result(session, state.check_borrowers(id, key));
        }
    }
}

/// Checks that the deleted object `key` is not one that a recovery from a backup could choose.
fn check_newest_capture(
    truth: &SessionTruth,
    record: Option<&Session>,
    key: &str,
) -> Result<(), Finding> {
    let is_deleted = record.is_none_or(|it| it.dead_reason() == Some(DeadReason::Deleted));
    let is_retired = parse_writer(key).map(|id| id.vm) != record.and_then(find_activated_vm);
    require!(
        is_deleted || !is_retired || parse_writer(key) <= truth.get_saved_id(),
        P1,
        "newest_capture_deleted",
        "{key} was deleted, but is newer than the saved snapshot {:?}",
        truth.get_saved_id()
    );
    Ok(())
}

/// `truth` is `None` for a template's object and for the cluster's marker.
fn check_object_change(
    truth: Option<&SessionTruth>,
    key: &str,
    event: StoreEvent,
) -> Result<(), Finding> {
    require!(
        // A repeated hint differs only in its time and its reboot count.
        event != StoreEvent::Overwritten || is_unreported_hint(key),
        P1,
        "object_overwritten",
        "{key} was replaced with different bytes"
    );
    let is_needed = || match truth {
        Some(truth) => truth.saved.as_ref().is_some_and(|it| it.keys.contains(key)),
        // A replica deletes its challenge and obsolete records of the catalog, and trims the archived log.
        // `check_template_object` examines the objects of templates.
        None => {
            !matches!(key.split('/').nth(2), Some("catalog" | "replicas" | "templates"))
                && !key.starts_with("archive/")
        }
    };
    require!(
        !matches!(event, StoreEvent::Deleted { .. }) || !is_needed(),
        P1,
        "saved_object_deleted",
        "{key} was deleted, but a saved snapshot needs it"
    );
    Ok(())
}
