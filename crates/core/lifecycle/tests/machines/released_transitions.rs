//! The commands of a release change its states as they did in that release (R24).
//!
//! Release e5be025f computed the transitions of the file; `journal/numbered-fields.md` says how they
//! were selected. A failure means that replicas would diverge after an upgrade, because one loads an
//! image where another replays the log. So the file is never regenerated to fix one: put the change
//! behind a later [`RulesVersion`].

use sandplane_encoding::decode;
use sandplane_fuzzing::fuzz_decoder;
use sandplane_lifecycle::*;
use serde::Deserialize;

/// The states and the command are in format version 4.
#[derive(Deserialize)]
struct Transition {
    previous_state: Vec<u8>,
    term: Term,
    index: LogIndex,
    command: Vec<u8>,
    /// `is_new` and `rollback_count`, unless the command was refused.
    acceptance: Option<(bool, u64)>,
    next_state: Vec<u8>,
}

fn read_transitions() -> Vec<Transition> {
    let compressed = include_bytes!("e5be025f-transitions.zst");
    let bytes = zstd::decode_all(&compressed[..]).expect("the file is intact");
    let (mut transitions, mut rest) = (Vec::new(), &bytes[..]);
    while !rest.is_empty() {
        let transition;
        (transition, rest) = postcard::take_from_bytes(rest).expect("the file is intact");
        transitions.push(transition);
    }
    transitions
}

/// Returns the lines around the first difference of two states.
fn describe_difference(actual: &ClusterState, expected: &ClusterState) -> String {
    let [actual, expected] = [actual, expected].map(|state| {
        let records: Vec<_> = state.list_session_ids().map(|id| state.get_record(id)).collect();
        format!("{records:#?}{state:#?}")
    });
    let equal_count = actual.lines().zip(expected.lines()).take_while(|(a, b)| a == b).count();
    let [actual, expected] = [actual, expected].map(|text| {
        let lines = text.lines().skip(equal_count.saturating_sub(5)).take(10);
        lines.map(str::trim).collect::<Vec<_>>().join(" ")
    });
    format!("  actual: {actual}\nexpected: {expected}")
}

#[test]
fn each_transition_has_the_released_result() {
    let transitions = read_transitions();
    assert!(transitions.len() > 1000);
    for (position, transition) in transitions.iter().enumerate() {
        let mut state: ClusterState = decode(&transition.previous_state).unwrap();
        let command = Command::decode(&transition.command).unwrap();
        let context = format!("transition {position}, {:?}, {command:?}", state.rules_version());
        let (outcome, _) = state.apply(transition.term, transition.index, command);
        let acceptance =
            outcome.as_ref().ok().map(|accepted| (accepted.is_new, accepted.rollback_count));
        assert_eq!(acceptance, transition.acceptance, "{context}: {outcome:?}");
        let expected = decode(&transition.next_state).unwrap();
        assert!(state == expected, "{context}:\n{}", describe_difference(&state, &expected));
    }
}

#[test]
fn released_values_are_unchanged_by_the_numbered_encoding() {
    for transition in read_transitions() {
        let command = Command::decode(&transition.command).unwrap();
        assert_eq!(Command::decode(&postcard::to_vec(&command).unwrap()), Ok(command));
        let state: ClusterState = decode(&transition.next_state).unwrap();
        assert_eq!(decode(&postcard::to_vec(&state).unwrap()), Ok(state));
    }
}

#[test]
fn mutated_released_values_are_decoded_in_bounded_memory() {
    for transition in read_transitions().iter().step_by(10) {
        fuzz_decoder(&transition.command, 100, |bytes| Command::decode(bytes).is_ok());
        fuzz_decoder(&transition.next_state, 50, |bytes| decode::<ClusterState>(bytes).is_ok());
    }
}
