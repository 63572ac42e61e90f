use sandplane_lifecycle::VmId;
use sandplane_protocol::ErrorCode;

use super::*;

const WATCHED_EPOCH: Epoch = Epoch(2);
const EARLIER_EPOCH: Epoch = Epoch(1);
const ANSWER: Outcome = Outcome::Answer { write_sequence: 0, sha256: None };
const REFUSAL: Outcome = Outcome::Refused(ErrorCode::StaleEpoch);

/// Returns the numbers of successes and of expected refusals, or the rule that the request broke.
fn check_request(epoch: Epoch, outcome: Outcome) -> Result<(u64, u64), &'static str> {
    let id: SessionId = "s".parse().unwrap();
    let mut state = MonitorState::default();
    state.undisturbed.insert(id.clone(), (VmId(1), WATCHED_EPOCH));
    let mut requests = Requests { is_watched: true, ..Requests::default() };
    let operation = Operation::Guest { epoch: Some(epoch), request: GuestRequest::Status };
    for step in [Step::Invoke { request: 0, operation }, Step::Complete { request: 0, outcome }] {
        requests.check_step(&mut state, Duration::ZERO, &id, &step).map_err(|it| it.rule)?;
    }
    Ok((requests.counts.success_count, requests.counts.earlier_epoch_count))
}

#[test]
fn request_of_the_watched_epoch_must_succeed() {
    assert_eq!(check_request(WATCHED_EPOCH, ANSWER), Ok((1, 0)));
    for outcome in [REFUSAL, Outcome::Unknown("timeout".into())] {
        assert_eq!(check_request(WATCHED_EPOCH, outcome), Err("request_failed"));
    }
}

#[test]
fn request_of_an_earlier_epoch_must_be_refused() {
    assert_eq!(check_request(EARLIER_EPOCH, REFUSAL), Ok((0, 1)));
    for outcome in [ANSWER, Outcome::Unknown("timeout".into())] {
        assert_eq!(check_request(EARLIER_EPOCH, outcome), Err("earlier_epoch_not_refused"));
    }
}
