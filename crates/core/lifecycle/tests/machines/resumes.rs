//! Repeats and late duplicates of a resume.

use sandplane_lifecycle::SessionState::*;
use sandplane_lifecycle::*;

use crate::fixture::*;

fn create_fenced_resume(epoch: Option<u64>, eviction_count: u64, request_id: u64) -> Command {
    let options = ResumeOptions { epoch: epoch.map(Epoch), ..ResumeOptions::default() };
    let request_id = Some(CallId(request_id));
    let fence = ResumeFence { eviction_count: Attempt(eviction_count), request_id };
    Command::Session(SessionCommand::Resume(get_session_id(), options, Some(fence)))
}

#[test]
fn consent_that_preceded_a_loss_does_not_accept_it() {
    let losses: [fn(&mut Fixture); 3] = [
        |fixture| fixture.report("a", VmEvent::Exited),
        |fixture| fixture.degrade_lease("a", LeaseState::Expired),
        |fixture| fixture.degrade_lease("a", LeaseState::Lost),
    ];
    for lose_vm in losses {
        let mut fixture = Fixture::with_saved_session();
        fixture.commit(create_rollback(1));
        lose_vm(&mut fixture);
        let outcome = fixture.assert_no_effect(create_rollback(1));
        assert_eq!(outcome, Err(Refusal::RollbackRequired(Epoch(2))));
        fixture.commit(create_rollback(2));
        fixture.assert_state(Resuming, 3);
    }
}

#[test]
fn consent_stays_valid_while_the_same_loss_lasts() {
    let mut fixture = Fixture::with_saved_session();
    fixture.degrade_lease("a", LeaseState::Expired);
    fixture.degrade_lease("a", LeaseState::Lost);
    fixture.commit(create_rollback(2));
}

#[test]
fn loss_keeps_the_epoch_under_version_3() {
    let mut fixture = Fixture::with_rules(RulesVersion::Version3);
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.report("a", VmEvent::Restored);
    fixture.degrade_lease("a", LeaseState::Expired);
    fixture.assert_state(Unreachable, 1);
}

#[test]
fn repeated_rollback_joins_only_the_binding_that_it_produced() {
    let mut fixture = Fixture::with_saved_session();
    fixture.report("a", VmEvent::Exited);
    let rollback = create_rollback(fixture.get_session().epoch().0);
    fixture.commit(rollback.clone());
    assert!(!fixture.assert_no_effect(rollback.clone()).unwrap().is_new);
    fixture.report("a", VmEvent::Restored);
    fixture.assert_no_effect(rollback.clone()).unwrap();

    fixture.commit(SessionCommand::Evict(get_session_id(), fixture.get_session().epoch()));
    assert!(matches!(fixture.assert_no_effect(rollback.clone()), Err(Refusal::StaleEpoch { .. })));
    fixture.resume().unwrap();
    assert!(matches!(fixture.assert_no_effect(rollback), Err(Refusal::StaleEpoch { .. })));
}

#[test]
fn resume_undoes_only_the_evictions_that_it_names() {
    let mut fixture = Fixture::with_active_session();
    let (resume, refusal) = (create_fenced_resume(None, 0, 7), Refusal::LaterEviction(Attempt(1)));
    fixture.commit(resume.clone());
    fixture.commit(SessionCommand::Evict(get_session_id(), Epoch(1)));
    assert_eq!(fixture.assert_no_effect(resume.clone()), Err(refusal.clone()));
    fixture.commit(fixture.create_completion("a"));
    assert_eq!(fixture.assert_no_effect(resume), Err(refusal));
    fixture.commit(create_fenced_resume(None, 1, 8));
    fixture.assert_state(Resuming, 2);
}

#[test]
fn last_snapshot_of_an_exited_vm_counts_as_an_eviction() {
    let mut fixture = Fixture::with_active_session();
    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Exit));
    fixture.assert_state(Idle, 1);
    let outcome = fixture.assert_no_effect(create_fenced_resume(None, 0, 7));
    assert_eq!(outcome, Err(Refusal::LaterEviction(Attempt(1))));
}

#[test]
fn resume_with_an_epoch_is_repeatable_only_by_its_own_call() {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    let (resume, other) =
        (create_fenced_resume(Some(1), 1, 7), create_fenced_resume(Some(1), 1, 8));
    let refusal = Refusal::StaleEpoch { expected: Epoch(1), current: Epoch(2) };
    fixture.commit(resume.clone());
    fixture.assert_no_effect(resume.clone()).unwrap();
    assert_eq!(fixture.assert_no_effect(other), Err(refusal.clone()));
    fixture.report("a", VmEvent::Restored);
    fixture.assert_no_effect(resume.clone()).unwrap();

    fixture.evict_completely("a");
    assert_eq!(fixture.assert_no_effect(resume.clone()), Err(refusal));
    fixture.resume().unwrap();
    fixture.assert_no_effect(resume).unwrap_err();
}

#[test]
fn resume_cannot_return_to_a_vm_that_has_exited() {
    let mut fixture = Fixture::with_active_session();
    fixture.report("a", VmEvent::Exiting);
    let outcome = fixture.assert_no_effect(create_fenced_resume(None, 1, 7));
    assert_eq!(outcome, Err(Refusal::AwaitingDrain));
}
