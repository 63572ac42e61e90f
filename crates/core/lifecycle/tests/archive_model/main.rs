//! A breadth-first model check of rule R29, for one session on two hosts.
//!
//! Not modelled: delayed messages, lease timing (a silent host's VMs freeze at once), deletes and
//! copied buckets.

mod state;
mod transitions;

use std::collections::{BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use self::state::State;
use self::transitions::{Step, Violation, list_transitions};

/// A departure from the design, or a fault beyond its defaults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variation {
    SavedDoesNotWait,
    DestroyDoesNotWait,
    CollectionDoesNotWait,
    RollbackDoesNotWait,
    RollbackWaitsForConsentOnly,
    CreateDoesNotWait,
    NewHostDoesNotWait,
    SilentHostIsWitness,
    RestartedAgentIsWitness,
    /// All replicas' disks go back, and no reachable host shows it.
    UndetectedDiskRollback,
    /// The option `--archive-activations`.
    ActivationsWait,
}

/// The limits of one search.
#[derive(Clone, Copy)]
struct Model {
    variations: &'static [Variation],
    max_vm_id: u8,
    max_write_count: u8,
    max_eviction_count: u8,
    max_recovery_count: u8,
    max_fault_count: u8,
    max_log_length: usize,
}

impl Model {
    const FULL: Self = Self {
        variations: &[],
        max_vm_id: state::MAX_VM_ID,
        max_write_count: 2,
        max_eviction_count: 2,
        max_recovery_count: 2,
        max_fault_count: 2,
        max_log_length: 5,
    };
    const QUICK: Self = Self { max_vm_id: 2, max_eviction_count: 1, ..Self::FULL };

    fn has_variation(&self, variation: Variation) -> bool {
        self.variations.contains(&variation)
    }

    /// Returns the number of states, or a violation with the shortest sequence of steps to it.
    fn search_states(&self) -> Result<usize, (Violation, Vec<Step>)> {
        let (hasher, initial) = (BuildHasherDefault::<DefaultHasher>::default(), State::new());
        let mut visited = BTreeSet::from([hasher.hash_one(&initial)]);
        let mut parents: Vec<(Option<u32>, Step)> = Vec::new();
        let mut queue = VecDeque::from([(None, initial)]);
        while let Some((index, state)) = queue.pop_front() {
            let successors = list_transitions(self, &state).map_err(|violation| {
                let indexes =
                    std::iter::successors(index, |&index: &u32| parents[index as usize].0);
                let mut steps: Vec<_> = indexes.map(|index| parents[index as usize].1).collect();
                steps.reverse();
                (violation, steps)
            })?;
            for (step, next) in successors {
                if next.log.len() <= self.max_log_length && visited.insert(hasher.hash_one(&next)) {
                    queue.push_back((Some(parents.len() as u32), next));
                    parents.push((index, step));
                }
            }
        }
        Ok(visited.len())
    }
}

fn find_violation(variations: &'static [Variation]) -> Option<Violation> {
    let result = Model { variations, ..Model::QUICK }.search_states();
    println!("{variations:?}: {result:?}");
    result.err().map(|(violation, _)| violation)
}

#[test]
fn design_has_no_violation() {
    assert_eq!(find_violation(&[]), None);
}

#[test]
#[ignore = "needs 4 minutes and 3 GiB"]
fn design_has_no_violation_within_the_full_bounds() {
    println!("{} states", Model::FULL.search_states().unwrap());
}

#[test]
fn each_rule_is_necessary() {
    use {Variation::*, Violation::*};
    let cases: [(&[_], _); _] = [
        (&[SavedDoesNotWait], RollbackLacksSavedWork),
        (&[DestroyDoesNotWait], ConsentRequiredWithoutFault),
        (&[CollectionDoesNotWait], SavedSnapshotCollected),
        (&[RollbackDoesNotWait], StaleStateWithoutConsent),
        (&[RollbackWaitsForConsentOnly], StaleStateWithoutConsent),
        (&[CreateDoesNotWait], ServedSessionUnknown),
        (&[NewHostDoesNotWait], StaleStateWithoutConsent),
        (&[SilentHostIsWitness], StaleStateWithoutConsent),
        (&[RestartedAgentIsWitness], StaleStateWithoutConsent),
    ];
    assert_eq!(
        cases.map(|(variations, _)| find_violation(variations)),
        cases.map(|(_, violation)| Some(violation))
    );
}

#[test]
fn undetected_disk_rollback_is_safe_only_if_activations_wait() {
    use Variation::{ActivationsWait, UndetectedDiskRollback};
    assert_eq!(
        find_violation(&[UndetectedDiskRollback]),
        Some(Violation::StaleStateWithoutConsent)
    );
    assert_eq!(find_violation(&[UndetectedDiskRollback, ActivationsWait]), None);
}
