//! Each test builds a history file and checks it.

use sandplane_lifecycle::{DeadReason, Epoch, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::guest::{ByteRange, Device};

use super::*;
use crate::content::{Entropy, Extent, Fill, Image};
use crate::history::{GuestRequest, HistoryWriter, Operation, Outcome, SessionView, Step};

const RANGE: ByteRange = ByteRange { device: Device::Disk, offset: 0, length: 64 };
const RESUME: Operation = Operation::Resume { allow_rollback: false, epoch: None, host: None };

/// Write number `key` covers 16 bytes at offset `8 * key`, so consecutive writes overlap.
fn create_extent(key: u64) -> Extent {
    let range = ByteRange { offset: 8 * key, length: 16, ..RANGE };
    Extent { range, fill: Fill { key, entropy: Entropy::MAX } }
}

fn create_view(state: SessionState, epoch: u64, snapshot: Option<&str>) -> SessionView {
    SessionView {
        state,
        epoch: Epoch(epoch),
        binding_host: (state == SessionState::Active).then(|| "host-1".parse().unwrap()),
        saved_snapshot: snapshot.map(str::to_owned),
        rollback_required: false,
        rollback_count: 0,
        dead_reason: None,
        idle_timeout_seconds: None,
    }
}

fn create_dead_view(reason: DeadReason, snapshot: Option<&str>) -> SessionView {
    SessionView { dead_reason: Some(reason), ..create_view(SessionState::Dead, 1, snapshot) }
}

fn create_answer(write_sequence: u64) -> Outcome {
    Outcome::Answer { write_sequence, sha256: None }
}

fn create_timeout() -> Outcome {
    Outcome::Unknown("timed out".into())
}

/// The history of one session.
#[derive(Clone)]
struct History {
    steps: Vec<Step>,
    /// The token of guest requests, or `None` for the coordinator's route.
    epoch: Option<Epoch>,
}

impl History {
    /// Starts with a session that is active at epoch 1.
    fn new() -> Self {
        let mut history = Self { steps: Vec::new(), epoch: Some(Epoch(1)) };
        history.call(Operation::Create, create_view(SessionState::Active, 1, None));
        history
    }

    fn invoke(&mut self, operation: Operation) -> u64 {
        let request = self.steps.len() as u64;
        self.steps.push(Step::Invoke { request, operation });
        request
    }

    fn complete(&mut self, request: u64, outcome: Outcome) -> &mut Self {
        self.steps.push(Step::Complete { request, outcome });
        self
    }

    fn exchange(&mut self, operation: Operation, outcome: Outcome) -> &mut Self {
        let request = self.invoke(operation);
        self.complete(request, outcome)
    }

    fn call(&mut self, operation: Operation, view: SessionView) -> &mut Self {
        self.exchange(operation, Outcome::Session(view))
    }

    fn get(&mut self, view: SessionView) -> &mut Self {
        self.call(Operation::Get, view)
    }

    fn invoke_write(&mut self, key: u64) -> u64 {
        let request = GuestRequest::Write(create_extent(key));
        self.invoke(Operation::Guest { epoch: self.epoch, request })
    }

    fn write(&mut self, key: u64, outcome: Outcome) -> &mut Self {
        let request = self.invoke_write(key);
        self.complete(request, outcome)
    }

    /// Adds a digest that finds the writes `keys` applied, in this order.
    fn digest(&mut self, keys: &[u64]) -> &mut Self {
        let extents: Vec<_> = keys.iter().copied().map(create_extent).collect();
        let sha256 = Some(Image::from_extents(&extents).compute_digest("nonce", &[RANGE]));
        let request = GuestRequest::Digest { nonce: "nonce".into(), ranges: vec![RANGE] };
        let answer = Outcome::Answer { write_sequence: keys.len() as u64, sha256 };
        self.exchange(Operation::Guest { epoch: self.epoch, request }, answer)
    }

    fn checkpoint(&mut self, snapshot: &str) -> &mut Self {
        let view = create_view(SessionState::Active, 1, Some(snapshot));
        self.call(Operation::Checkpoint { epoch: Epoch(1) }, view)
    }

    /// Rolls back from epoch 1 to a new binding at epoch 2.
    fn roll_back(&mut self) -> &mut Self {
        let view = create_view(SessionState::Active, 2, Some("a"));
        let operation =
            Operation::Resume { allow_rollback: true, epoch: Some(Epoch(1)), host: None };
        self.epoch = self.epoch.map(Epoch::next);
        self.call(operation, SessionView { rollback_count: 1, ..view })
    }

    fn to_text(&self) -> String {
        let mut text = "{\"sandplane_history\":1}\n".to_owned();
        for step in self.steps.iter().cloned() {
            let event = Event::Session { id: "s".parse().unwrap(), time_ns: 0, step };
            text += &(serde_json::to_string(&event).unwrap() + "\n");
        }
        text
    }

    fn check(&self) -> CheckReport {
        check_history(self.to_text().as_bytes()).unwrap()
    }

    #[track_caller]
    fn assert_valid(&self) {
        assert_eq!(self.check().violations, []);
    }

    #[track_caller]
    fn assert_violates(&self, rule: Rule) {
        let violations = self.check().violations;
        assert_eq!(violations.iter().map(|it| it.rule).collect::<Vec<_>>(), [rule]);
        assert_eq!((violations[0].promise, violations[0].session.as_str()), (rule.promise(), "s"));
    }
}

/// Write 1 is saved and writes 2 and 3 are not.
fn create_checkpointed_history() -> History {
    let mut history = History::new();
    history.write(1, create_answer(1)).checkpoint("a");
    history.write(2, create_answer(2)).write(3, create_answer(3));
    history
}

#[test]
fn answers_are_replayed_in_sequence_order() {
    let mut history = History::new();
    let slow_write = history.invoke_write(1);
    history.write(2, create_answer(2)).digest(&[1, 2]).complete(slow_write, create_answer(1));
    assert_eq!(history.check().verified_answer_count, 3);
    history.assert_valid();
    history.digest(&[2, 1]).assert_violates(Rule::ContentMismatch);
}

#[test]
fn unknown_write_applies_at_most_once_and_possibly_late() {
    let mut history = History::new();
    history.write(1, create_timeout()).write(2, create_answer(1)).digest(&[2]).assert_valid();
    history.digest(&[2, 1]).assert_valid();
    history.digest(&[2, 1, 1]).assert_violates(Rule::UnexplainedWrite);
}

#[test]
fn order_of_unknown_writes_is_fixed_once_observed() {
    for (first, second) in [([1, 2], [2, 1]), ([2, 1], [1, 2])] {
        let mut history = History::new();
        history.write(1, create_timeout()).write(2, create_timeout()).digest(&first).assert_valid();
        history.digest(&second).assert_violates(Rule::ContentMismatch);
    }
}

#[test]
fn unknown_write_does_not_apply_before_it_is_sent_or_after_its_epoch() {
    History::new().digest(&[1]).write(1, create_timeout()).assert_violates(Rule::UnexplainedWrite);

    let mut history = History::new();
    history.write(1, create_timeout()).call(RESUME, create_view(SessionState::Active, 2, None));
    history.epoch = Some(Epoch(2));
    history.digest(&[]).digest(&[1]).assert_violates(Rule::UnexplainedWrite);
}

#[test]
fn orders_of_disjoint_unknown_writes_count_as_one_state() {
    let mut history = History::new();
    let keys: Vec<_> = (0..12).map(|index| 2 * index).collect();
    keys.iter().for_each(|&key| _ = history.write(key, create_timeout()));
    let report = history.clone().digest(&keys).check();
    assert_eq!((report.unverified_answer_count, report.violations), (0, vec![]));
    history.digest(&[1; 12]).assert_violates(Rule::ContentMismatch);
}

#[test]
fn rollback_keeps_a_prefix_of_an_order_that_was_possible() {
    let mut history = History::new();
    [1, 2, 5].into_iter().for_each(|key| _ = history.write(key, create_timeout()));
    history.digest(&[1, 2, 5]).roll_back();
    for prefix in [&[1][..], &[5], &[1, 2], &[1, 5]] {
        history.clone().digest(prefix).assert_valid();
    }
    for prefix in [&[2][..], &[2, 5], &[2, 1]] {
        history.clone().digest(prefix).assert_violates(Rule::ContentMismatch);
    }
}

#[test]
fn too_many_unknown_writes_are_reported_as_unverified() {
    let mut history = History::new();
    let keys: Vec<_> = (1..=12).collect();
    keys.iter().for_each(|&key| _ = history.write(key, create_timeout()));
    let report = history.digest(&keys).check();
    assert_eq!((report.unverified_answer_count, report.violations), (1, vec![]));
}

/// Guest requests have no token, and a request for a rollback has an unknown outcome.
fn create_ambiguous_history() -> History {
    let mut history = History { epoch: None, ..History::new() };
    let rollback = Operation::Resume { allow_rollback: true, epoch: Some(Epoch(1)), host: None };
    history.exchange(rollback, create_timeout());
    history
}

#[test]
fn writes_that_overlap_a_rollback_keep_their_sequences() {
    let mut history = create_ambiguous_history();
    let mut keys: Vec<_> = (1..=12).collect();
    keys.iter().for_each(|&key| _ = history.write(key, create_answer(key)));
    history.epoch = Some(Epoch(1));
    for history in [history.clone().roll_back(), &mut history] {
        let report = history.clone().digest(&keys).check();
        assert_eq!((report.verified_answer_count, report.violations), (1, vec![]));
        keys.swap(0, 1);
        history.digest(&keys).assert_violates(Rule::ContentMismatch);
        keys.swap(0, 1);
    }
}

#[test]
fn only_a_rollback_lets_an_unknown_write_replace_an_acknowledged_one() {
    let mut history = create_ambiguous_history();
    history.write(1, create_timeout()).write(2, create_answer(1)).epoch = Some(Epoch(1));
    history.clone().digest(&[2]).assert_valid();
    history.clone().digest(&[1]).assert_violates(Rule::ContentMismatch);
    history.roll_back().digest(&[1]).assert_valid();
}

#[test]
fn open_rollback_request_does_not_excuse_a_lost_write() {
    let mut history = create_ambiguous_history();
    history.write(1, create_answer(1));
    let mut direct = History { epoch: Some(Epoch(1)), ..history.clone() };
    direct.clone().roll_back().digest(&[]).assert_valid();
    direct.clone().digest(&[]).assert_violates(Rule::AcknowledgedWriteLost);
    direct.write(2, create_answer(1)).assert_violates(Rule::AcknowledgedWriteLost);

    history.digest(&[]).clone().roll_back().digest(&[]).assert_valid();
    history.get(create_view(SessionState::Active, 1, None));
    history.assert_violates(Rule::AcknowledgedWriteLost);
}

#[test]
fn open_rollback_request_explains_one_decrease_of_the_sequence() {
    let mut history = create_ambiguous_history();
    history.write(1, create_answer(1)).write(2, create_answer(1)).assert_valid();
    history.clone().roll_back().digest(&[2]).assert_valid();
    history.digest(&[]).assert_violates(Rule::AcknowledgedWriteLost);
}

#[test]
fn checkpoint_saves_a_write_that_overlaps_a_rollback_request() {
    let create_bound_view = |epoch| SessionView {
        rollback_count: epoch - 1,
        ..create_view(SessionState::Active, epoch, Some("b"))
    };
    let rollback = Operation::Resume { allow_rollback: true, epoch: Some(Epoch(2)), host: None };
    let mut history = History { epoch: None, ..create_checkpointed_history() };
    history.roll_back().exchange(rollback, create_timeout()).write(4, create_answer(2));
    history.call(Operation::Checkpoint { epoch: Epoch(2) }, create_bound_view(2));
    history.get(create_bound_view(3)).clone().digest(&[1, 4]).assert_valid();
    history.digest(&[1]).assert_violates(Rule::SavedWriteLost);
}

#[test]
fn refused_write_is_never_applied() {
    let refusal = Outcome::Refused(ErrorCode::NotServing);
    History::new().write(1, refusal).digest(&[1]).assert_violates(Rule::UnexplainedWrite);
}

#[test]
fn acknowledged_write_is_not_lost_without_rollback() {
    create_checkpointed_history().digest(&[1, 2]).assert_violates(Rule::AcknowledgedWriteLost);
    create_checkpointed_history()
        .write(4, create_answer(3))
        .assert_violates(Rule::AcknowledgedWriteLost);
}

#[test]
fn concurrent_writes_have_distinct_sequences() {
    let mut history = History::new();
    let slow_write = history.invoke_write(1);
    history.write(2, create_answer(1)).complete(slow_write, create_answer(1));
    history.assert_violates(Rule::DuplicateSequence);
}

#[test]
fn rollback_keeps_a_prefix_that_includes_the_saved_writes() {
    for epoch in [Some(Epoch(1)), None] {
        let mut history = History { epoch, ..create_checkpointed_history() };
        history.roll_back();
        for keys in [&[1][..], &[1, 2], &[1, 2, 3]] {
            history.clone().digest(keys).assert_valid();
        }
        history.clone().write(4, create_answer(2)).digest(&[1, 4]).assert_valid();
        history.clone().digest(&[1, 3]).assert_violates(Rule::ContentMismatch);
        history.digest(&[]).assert_violates(Rule::SavedWriteLost);
    }
}

#[test]
fn checkpoint_that_completes_after_one_of_a_later_rollback_saves_its_writes() {
    let mut history = create_checkpointed_history();
    let late_checkpoint = history.invoke(Operation::Checkpoint { epoch: Epoch(1) });
    let create_active_view = |epoch, snapshot| SessionView {
        rollback_count: epoch - 1,
        ..create_view(SessionState::Active, epoch, Some(snapshot))
    };
    let rollback = Operation::Resume { allow_rollback: true, epoch: Some(Epoch(1)), host: None };
    history.epoch = Some(Epoch(2));
    history.call(rollback, create_active_view(2, "b"));
    history.call(Operation::Checkpoint { epoch: Epoch(2) }, create_active_view(2, "c"));
    let outcome = Outcome::Session(create_active_view(1, "b"));
    for is_read_first in [false, true] {
        let finish_history = |keys: &[u64]| {
            let mut history = history.clone();
            match is_read_first {
                true => history.digest(keys).complete(late_checkpoint, outcome.clone()),
                false => history.complete(late_checkpoint, outcome.clone()).digest(keys),
            };
            history
        };
        finish_history(&[1, 2, 3]).assert_valid();
        finish_history(&[1, 2]).assert_violates(Rule::SavedWriteLost);
    }
}

#[test]
fn clean_idle_saves_every_write() {
    for rollback_required in [false, true] {
        let view =
            SessionView { rollback_required, ..create_view(SessionState::Idle, 1, Some("a")) };
        let mut history = create_checkpointed_history();
        history.get(view).roll_back().digest(&[1, 2]);
        match rollback_required {
            true => history.assert_valid(),
            false => history.assert_violates(Rule::SavedWriteLost),
        }
    }
}

#[test]
fn proxied_write_during_rollback_may_reach_either_vm() {
    for keys in [&[1][..], &[1, 2, 3, 4]] {
        let mut history = History { epoch: None, ..create_checkpointed_history() };
        let write = history.invoke_write(4);
        history.roll_back().complete(write, create_answer(4)).digest(keys).assert_valid();
    }
}

#[test]
fn rollback_needs_a_request_that_was_not_refused() {
    let view = SessionView { rollback_count: 1, ..create_view(SessionState::Active, 2, Some("a")) };
    let rollback = Operation::Resume { allow_rollback: true, epoch: Some(Epoch(1)), host: None };
    let mut history = create_checkpointed_history();
    history.clone().exchange(rollback.clone(), create_timeout()).get(view.clone()).assert_valid();
    history.exchange(rollback, Outcome::Refused(ErrorCode::InvalidState));
    history.call(RESUME, view).assert_violates(Rule::UnrequestedRollback);
}

#[test]
fn epoch_decreases_only_between_concurrent_requests() {
    let [older, newer] = [1, 2].map(|epoch| create_view(SessionState::Active, epoch, None));
    let mut history = History::new();
    let slow_get = history.invoke(Operation::Get);
    history.get(newer).complete(slow_get, Outcome::Session(older.clone())).assert_valid();
    history.get(older).assert_violates(Rule::EpochRegressed);
}

#[test]
fn saved_snapshot_does_not_regress() {
    let mut history = History::new();
    history.checkpoint("a");
    let slow_get = history.invoke(Operation::Get);
    let older = create_view(SessionState::Active, 1, Some("a"));
    history.checkpoint("b").complete(slow_get, Outcome::Session(older.clone())).assert_valid();
    history.clone().get(older).assert_violates(Rule::SnapshotRegressed);
    history
        .get(create_view(SessionState::Active, 1, None))
        .assert_violates(Rule::SnapshotRegressed);
}

#[test]
fn epoch_has_one_binding() {
    let binding_host = Some("host-2".parse().unwrap());
    let view = SessionView { binding_host, ..create_view(SessionState::Active, 1, None) };
    History::new().get(view).assert_violates(Rule::ConflictingBinding);
}

#[test]
fn stale_epoch_is_rejected() {
    let view = create_view(SessionState::Active, 2, Some("a"));
    let epoch = Epoch(1);
    for (operation, outcome) in [
        (Operation::Evict { epoch }, Outcome::Session(view.clone())),
        (Operation::Checkpoint { epoch }, Outcome::Session(view.clone())),
        (
            Operation::Resume { allow_rollback: true, epoch: Some(epoch), host: None },
            Outcome::Session(view.clone()),
        ),
        (Operation::Delete { epoch: Some(epoch) }, Outcome::Done),
    ] {
        let mut history = History::new();
        history.get(view.clone()).exchange(operation, outcome);
        history.assert_violates(Rule::StaleEpochAccepted);
    }
    create_checkpointed_history().roll_back().roll_back().assert_valid();
}

#[test]
fn stale_token_is_rejected_once_the_host_has_applied_the_epoch() {
    let view = create_view(SessionState::Active, 2, None);
    History::new().get(view.clone()).digest(&[]).assert_valid();
    History::new().call(RESUME, view).digest(&[]).assert_violates(Rule::StaleTokenAccepted);
    for state in [SessionState::Idle, SessionState::Unreachable] {
        let view = create_view(state, 1, Some("a"));
        History::new().get(view).digest(&[]).assert_violates(Rule::StaleTokenAccepted);
    }
}

#[test]
fn guest_does_not_answer_after_delete() {
    let delete = Operation::Delete { epoch: None };
    History::new().exchange(delete.clone(), create_timeout()).digest(&[]).assert_valid();
    History::new()
        .exchange(delete, Outcome::Done)
        .digest(&[])
        .assert_violates(Rule::AnswerAfterDelete);
}

#[test]
fn deletion_needs_a_request() {
    let view = create_dead_view(DeadReason::Deleted, None);
    History::new().get(view).assert_violates(Rule::UnrequestedDeletion);
    History::new()
        .exchange(Operation::Get, Outcome::Refused(ErrorCode::NotFound))
        .assert_violates(Rule::UnrequestedDeletion);
}

#[test]
fn idle_session_has_a_snapshot() {
    let view = create_view(SessionState::Idle, 1, None);
    History::new().get(view).assert_violates(Rule::IdleWithoutSnapshot);
}

#[test]
fn only_host_loss_revives() {
    let active = create_view(SessionState::Active, 2, None);
    let [lost, exited] =
        [DeadReason::HostLost, DeadReason::VmExited].map(|reason| create_dead_view(reason, None));
    History::new().get(lost).get(active.clone()).assert_valid();
    History::new().get(exited).get(active).assert_violates(Rule::DeadRevived);
}

#[test]
fn saved_session_does_not_die() {
    for (reason, rule) in [
        (DeadReason::HostLost, Rule::NeedlessDeath),
        (DeadReason::SnapshotCorrupt, Rule::SnapshotCorrupt),
    ] {
        History::new().checkpoint("a").get(create_dead_view(reason, None)).assert_violates(rule);
    }
}

#[test]
fn audit_needs_a_full_comparison_or_a_dead_session() {
    let mut history = History::new();
    history.steps.push(Step::Audit(vec![RANGE]));
    assert_eq!(history.clone().digest(&[]).check().audited_session_count, 1);
    let delete = Operation::Delete { epoch: None };
    history.clone().exchange(delete, Outcome::Done).assert_violates(Rule::NotSettled);
    history.clone().get(create_dead_view(DeadReason::VmExited, None)).assert_valid();
    history.get(create_view(SessionState::Evicting, 1, None)).assert_violates(Rule::NotSettled);
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    let history = create_checkpointed_history();
    let text = format!("\u{feff}{}\r\n", history.to_text().replace('\n', "\r\n"));
    assert_eq!(check_history(text.as_bytes()).unwrap(), history.check());
}

#[test]
fn history_that_is_cut_at_any_line_is_refused_unless_it_shows_a_violation() {
    let mut history = create_checkpointed_history();
    let (input, output) = std::io::pipe().unwrap();
    let mut writer = HistoryWriter::new(output).unwrap();
    for line in history.to_text().lines().skip(1) {
        writer.write_event(&serde_json::from_str(line).unwrap()).unwrap();
    }
    writer.finish().unwrap();
    let text = std::io::read_to_string(input).unwrap();
    assert_eq!(check_history(text.as_bytes()).unwrap(), history.check());
    for (index, _) in text.trim_end().match_indices('\n') {
        let message = check_history(&text.as_bytes()[..=index]).unwrap_err().to_string();
        assert!(message.contains("the history is truncated"), "{message}");
    }

    let violating = history.get(create_view(SessionState::Active, 0, None));
    let text = violating.to_text().replacen(":1}", ":2}", 1);
    assert_eq!(check_history(text.as_bytes()).unwrap().violations.len(), 1);
}

#[test]
fn malformed_history_names_the_line() {
    let text = create_checkpointed_history().to_text();
    for (malformed, expected) in [
        (String::new(), "line 1: expected the header"),
        (text.replacen(":1}", ":3}", 1), "line 1: history version 3 is not supported"),
        (text[..text.len() - 9].to_owned(), "line 11: invalid event"),
        (text.replacen("\"request\":0", "\"request\":9", 1), "line 3: request 0 completes but"),
        (text.replacen("\"length\":16", "\"length\":18446744073709551615", 1), "line 4: offset 8"),
    ] {
        let message = check_history(malformed.as_bytes()).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

impl History {
    fn get_first_rule(&self) -> Option<Rule> {
        self.check().violations.first().map(|violation| violation.rule)
    }
}

#[test]
fn idle_timeout_must_not_return_to_a_replaced_value() {
    let create_update = |seconds| Operation::SetIdleTimeout { seconds };
    let create_timeout_view = |idle_timeout_seconds| SessionView {
        idle_timeout_seconds,
        ..create_view(SessionState::Active, 1, None)
    };
    let check_value =
        |history: &History, value| history.clone().get(create_timeout_view(value)).get_first_rule();
    let mut history = History::new();
    history.call(create_update(Some(2)), create_timeout_view(Some(2)));
    history.exchange(create_update(Some(3)), create_timeout());
    let concurrent_update = history.invoke(create_update(Some(4)));
    history.call(create_update(Some(5)), create_timeout_view(Some(5)));
    history.complete(concurrent_update, Outcome::Session(create_timeout_view(Some(4))));
    for possible_value in [3, 4, 5] {
        assert_eq!(check_value(&history, Some(possible_value)), None);
    }
    for replaced_value in [None, Some(2)] {
        assert_eq!(check_value(&history, replaced_value), Some(Rule::IdleTimeoutReverted));
    }
}

#[test]
fn session_with_allowed_damage_may_die_but_must_revive_in_the_audit() {
    for reason in [DeadReason::SnapshotCorrupt, DeadReason::HostLost] {
        let mut history = History::new();
        history.steps.push(Step::AllowDamage);
        history.write(1, create_answer(1)).checkpoint("a").get(create_dead_view(reason, Some("a")));
        assert_eq!(history.get_first_rule(), None);
        history.steps.push(Step::Audit(vec![RANGE]));
        assert_eq!(history.get_first_rule(), Some(Rule::NotSettled));

        history.epoch = Some(Epoch(2));
        history.call(RESUME, create_view(SessionState::Active, 2, Some("a")));
        assert_eq!(history.clone().digest(&[1]).get_first_rule(), None);
        assert_eq!(history.digest(&[]).get_first_rule(), Some(Rule::AcknowledgedWriteLost));
    }
}

#[test]
fn refusal_as_dead_or_missing_needs_a_cause() {
    let proxied_request = Operation::Guest { epoch: None, request: GuestRequest::Status };
    for operation in [RESUME, Operation::Evict { epoch: Epoch(1) }, proxied_request] {
        for (code, rule) in [
            (ErrorCode::SessionDead, Rule::NeedlessDeath),
            (ErrorCode::NotFound, Rule::UnrequestedDeletion),
        ] {
            let mut history = create_checkpointed_history();
            history
                .clone()
                .exchange(operation.clone(), Outcome::Refused(code))
                .assert_violates(rule);
            history.exchange(Operation::Delete { epoch: None }, create_timeout());
            history.exchange(operation.clone(), Outcome::Refused(code)).assert_valid();
        }
    }
    let death = Outcome::Refused(ErrorCode::SessionDead);
    History::new().exchange(RESUME, death.clone()).assert_valid();
    let mut damaged = create_checkpointed_history();
    damaged.steps.push(Step::AllowDamage);
    damaged.exchange(RESUME, death).assert_valid();
}

#[test]
fn audit_without_any_answer_fails() {
    let mut history = History { steps: Vec::new(), epoch: None };
    history.exchange(Operation::Create, create_timeout()).steps.push(Step::Audit(vec![RANGE]));
    history.exchange(Operation::Get, create_timeout()).assert_violates(Rule::NotSettled);
    history.exchange(Operation::Get, Outcome::Refused(ErrorCode::NotFound)).assert_valid();
}

#[test]
fn consent_that_needed_no_rollback_authorizes_none() {
    let consent = Operation::Resume { allow_rollback: true, epoch: Some(Epoch(1)), host: None };
    let mut history = create_checkpointed_history();
    history.call(consent.clone(), create_view(SessionState::Active, 1, Some("a")));
    let rolled_back =
        SessionView { rollback_count: 1, ..create_view(SessionState::Active, 7, Some("a")) };
    history.clone().get(rolled_back.clone()).assert_violates(Rule::UnrequestedRollback);

    let mut proxied = History { epoch: None, ..history.clone() };
    proxied.digest(&[1]).assert_violates(Rule::AcknowledgedWriteLost);

    history.get(create_view(SessionState::Active, 5, Some("a")));
    history.call(consent, rolled_back).assert_violates(Rule::StaleEpochAccepted);
}

#[test]
fn audit_of_a_session_with_too_many_possible_states_fails() {
    let mut history = History::new();
    for key in 1..=12 {
        let range = ByteRange { length: 16, ..RANGE };
        let request = GuestRequest::Write(Extent { range, ..create_extent(key) });
        history.exchange(Operation::Guest { epoch: None, request }, create_timeout());
    }
    let status = Operation::Guest { epoch: None, request: GuestRequest::Status };
    history.exchange(status, create_answer(6)).assert_valid();
    history.steps.push(Step::Audit(vec![RANGE]));
    history.digest(&[1, 2, 3, 4, 5, 6]).assert_violates(Rule::NotSettled);
}
