//! A breadth-first model check of the floor (R13) and of the restart proof (R39).
//!
//! The log has one slot. Replica 0 can restart, cleanly or not, and its disk can return to any earlier
//! contents. A request and its reply are one step, and their sender keeps counting the reply.
//! Not modelled: unsynced writes, and a second replica that forgets.

mod transitions;

use std::collections::{BTreeMap, VecDeque};

use self::transitions::{State, Step, Violation};

/// A departure from the design.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variation {
    /// A start leaves the proof in its file, or the file is restored with the disk.
    ProofSurvivesStart,
    ProofIgnoresVote,
    ProofIgnoresLog,
    /// A replica that shuts down below its floor gets a proof.
    ProofBelowFloor,
    /// The floor needs no reply from one peer, which leaves a majority of five.
    FloorOmitsOnePeer,
}

/// The limits of one search.
#[derive(Clone, Copy)]
struct Model {
    variation: Option<Variation>,
    replica_count: usize,
    max_term: u8,
    max_restart_count: u8,
}

impl Model {
    const THREE: Self =
        Self { variation: None, replica_count: 3, max_term: 2, max_restart_count: 2 };
    const FIVE: Self = Self { replica_count: 5, max_term: 1, max_restart_count: 1, ..Self::THREE };

    /// Returns the number of states, or a violation with the shortest sequence of steps to it.
    fn search_states(&self) -> Result<usize, (Violation, Vec<Step>)> {
        let mut parents = BTreeMap::from([(State::default(), None)]);
        let mut queue = VecDeque::from([State::default()]);
        while let Some(state) = queue.pop_front() {
            if let Some(violation) = state.violation {
                let links = std::iter::successors(parents[&state], |(parent, _)| parents[parent]);
                let mut steps = Vec::from_iter(links.map(|(_, step)| step));
                steps.reverse();
                return Err((violation, steps));
            }
            for (step, next) in state.list_successors(self) {
                parents.entry(next).or_insert_with(|| {
                    queue.push_back(next);
                    Some((state, step))
                });
            }
        }
        Ok(parents.len())
    }
}

#[test]
fn three_replicas_are_safe() {
    println!("{} states", Model::THREE.search_states().unwrap());
}

#[test]
fn each_condition_of_the_proof_is_needed() {
    use Variation::*;
    for (variation, expected) in [
        (ProofSurvivesStart, Violation::TwoLeaders),
        (ProofIgnoresVote, Violation::TwoLeaders),
        (ProofIgnoresLog, Violation::CommittedEntryLost),
        (ProofBelowFloor, Violation::TwoLeaders),
    ] {
        let model = Model { variation: Some(variation), ..Model::THREE };
        let (violation, steps) = model.search_states().unwrap_err();
        println!("{variation:?}: {violation:?} after {steps:?}");
        assert_eq!(violation, expected, "{variation:?}");
    }
}

#[test]
fn five_replicas_need_the_floor_of_every_peer() {
    println!("{} states", Model::FIVE.search_states().unwrap());
    let model = Model { variation: Some(Variation::FloorOmitsOnePeer), ..Model::FIVE };
    assert_eq!(model.search_states().unwrap_err().0, Violation::TwoLeaders);
}

#[test]
#[ignore = "searches 1.6 million states"]
fn three_replicas_are_safe_for_three_terms_and_restarts() {
    let model = Model { max_term: 3, max_restart_count: 3, ..Model::THREE };
    println!("{} states", model.search_states().unwrap());
}
