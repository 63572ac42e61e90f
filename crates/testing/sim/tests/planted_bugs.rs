//! The simulator catches each planted bug, and only test builds contain them.

#![allow(clippy::unwrap_used, clippy::disallowed_methods)]

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::{fs, thread};

use sandplane_sim::swarm::Plan;
use sandplane_sim::{Detection, Invariant, PLANTED_BUGS, PlantedBug, RunOptions};

/// The seed bound of the bugs that only the ignored test searches.
const RARE_SEED_BOUND: u64 = 5000;

/// The search for the first seed in which `swarm` catches one bug.
struct Search {
    name: &'static str,
    expected: (Invariant, &'static str),
    seed_bound: u64,
    next_seed: u64,
    catching_seed: Option<u64>,
}

impl Search {
    fn new(bug: &PlantedBug) -> Self {
        let Detection::Swarm { invariant, check, seed_bound } = bug.detection else {
            panic!("a scripted test catches {}", bug.name);
        };
        let expected = (invariant, check);
        Self { name: bug.name, expected, seed_bound, next_seed: 0, catching_seed: None }
    }

    /// Checks that a seed has caught the bug, and that it passes without the bug.
    fn check_result(&self) -> Result<(), String> {
        let Self { name, expected, seed_bound, .. } = self;
        let seed = self.catching_seed.ok_or_else(|| {
            format!("{name} does not cause {expected:?} in seeds 0..{seed_bound}")
        })?;
        match Plan::generate(seed).run(&RunOptions::default()).violations.first() {
            Some(violation) => Err(format!("seed {seed} fails without {name}: {violation}")),
            None => Ok(()),
        }
    }
}

/// Runs one seed of the unfinished search that has run the fewest. Returns `None` if there is none.
fn run_next_seed(searches: &Mutex<Vec<Search>>) -> Option<()> {
    let (index, seed, name, expected) = {
        let mut searches = searches.lock().unwrap();
        let (index, search) = (searches.iter_mut().enumerate())
            .filter(|(_, it)| it.catching_seed.is_none() && it.next_seed < it.seed_bound)
            .min_by_key(|(_, it)| it.next_seed)?;
        search.next_seed += 1;
        (index, search.next_seed - 1, search.name, search.expected)
    };
    let options = RunOptions { planted_bug: Some(name.to_owned()), ..RunOptions::default() };
    let violations = Plan::generate(seed).run(&options).violations;
    if violations.first().is_some_and(|first| (first.invariant, first.rule) == expected) {
        let search = &mut searches.lock().unwrap()[index];
        // The lowest seed is kept, so that the result does not depend on the threads' timing.
        search.catching_seed = Some(search.catching_seed.map_or(seed, |other| other.min(seed)));
        println!("{name}: seed {seed} of {}", search.seed_bound);
    }
    Some(())
}

/// Returns the first catching seed of each bug, and fails if one has none.
fn find_catching_seeds<'a>(bugs: impl IntoIterator<Item = &'a PlantedBug>) -> Vec<u64> {
    let searches = Mutex::new(bugs.into_iter().map(Search::new).collect::<Vec<_>>());
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get() {
            scope.spawn(|| while run_next_seed(&searches).is_some() {});
        }
    });
    let searches = searches.into_inner().unwrap();
    let misses: Vec<_> = thread::scope(|scope| {
        let checks: Vec<_> = searches.iter().map(|it| scope.spawn(|| it.check_result())).collect();
        checks.into_iter().filter_map(|check| check.join().unwrap().err()).collect()
    });
    assert_eq!(misses, [""; 0]);
    searches.iter().filter_map(|search| search.catching_seed).collect()
}

fn list_swarm_bugs(is_rare: bool) -> impl Iterator<Item = (&'static PlantedBug, Invariant)> {
    PLANTED_BUGS.iter().filter_map(move |bug| match bug.detection {
        Detection::Swarm { invariant, seed_bound, .. } => {
            ((seed_bound >= RARE_SEED_BOUND) == is_rare).then_some((bug, invariant))
        }
        Detection::Test(_) => None,
    })
}

#[test]
fn swarm_catches_each_frequent_bug_in_a_seed_that_passes_without_it() {
    find_catching_seeds(list_swarm_bugs(false).map(|(bug, _)| bug));
}

#[test]
#[ignore = "runs thousands of seeds"]
fn swarm_catches_each_rare_bug_in_a_seed_that_passes_without_it() {
    find_catching_seeds(list_swarm_bugs(true).map(|(bug, _)| bug));
}

#[test]
fn writes_that_a_host_does_not_measure_also_miss_their_checkpoint() {
    let bug = PLANTED_BUGS.iter().find(|bug| bug.name == "r23_only_requests_are_unsaved").unwrap();
    let options = RunOptions { planted_bug: Some(bug.name.to_owned()), ..RunOptions::default() };
    let report = Plan::generate(find_catching_seeds([bug])[0]).run(&options);
    let rules: Vec<_> = report.violations.iter().map(|violation| violation.rule).collect();
    assert_eq!(rules, ["unsaved_age_too_low", "writes_not_checkpointed"]);
}

#[test]
fn swarm_has_a_bug_for_each_rule_and_promise() {
    let swarm_bugs = || list_swarm_bugs(false).map(|(bug, invariant)| (bug.name, invariant));
    assert!(swarm_bugs().count() >= 20);
    for rule in (1..=16).chain(20..=23).chain(25..=29) {
        assert!(swarm_bugs().any(|(name, _)| name.starts_with(&format!("r{rule}_"))), "R{rule}");
    }
    for promise in [Invariant::P1, Invariant::P2, Invariant::P3, Invariant::P4, Invariant::P5] {
        assert!(swarm_bugs().any(|(_, invariant)| invariant == promise), "{promise:?}");
    }
}

fn get_crates_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Adds the literal arguments of `is_bug_planted` in the Rust files under `path` to `names`.
fn collect_bug_names(path: &Path, names: &mut BTreeSet<String>) {
    if path.is_dir() {
        fs::read_dir(path)
            .unwrap()
            .for_each(|entry| collect_bug_names(&entry.unwrap().path(), names));
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        let source = fs::read_to_string(path).unwrap();
        let literals = source
            .split(concat!("is_bug_planted", "("))
            .skip(1)
            .filter_map(|it| it.trim_start().strip_prefix('"'));
        names.extend(literals.map(|literal| literal.split_once('"').unwrap().0.to_owned()));
    }
}

#[test]
fn the_catalog_matches_the_source() {
    let mut source_names = BTreeSet::new();
    collect_bug_names(&get_crates_directory(), &mut source_names);
    let catalog_names: BTreeSet<_> = PLANTED_BUGS.iter().map(|bug| bug.name.to_owned()).collect();
    let unmatched_names: Vec<_> = source_names.symmetric_difference(&catalog_names).collect();
    assert!(unmatched_names.is_empty(), "only in the source or the catalog: {unmatched_names:?}");
}

#[test]
fn the_catalog_matches_the_manual_and_the_scripted_tests() {
    let read_file = |path| fs::read_to_string(get_crates_directory().join(path)).unwrap();
    let manual = read_file("../docs/planted-bugs.md");
    // Only a bug's row starts with an identifier in a cell of its own.
    let is_bug_row = |line: &&str| {
        let cell = line.strip_prefix("| `").and_then(|rest| rest.split_once("` |"));
        cell.is_some_and(|(name, _)| name.chars().all(|it| it.is_alphanumeric() || it == '_'))
    };
    let rows: Vec<_> = manual.lines().filter(is_bug_row).collect();
    for bug in PLANTED_BUGS {
        let row_end = match bug.detection {
            Detection::Swarm { invariant, check, seed_bound } => {
                format!("| {invariant:?} `{check}` | {seed_bound} |")
            }
            Detection::Test(path) => {
                assert!(read_file(path).contains(bug.name), "{path} does not enable {}", bug.name);
                format!("| `crates/{path}` |")
            }
        };
        let row_start = format!("| `{}` |", bug.name);
        let has_row = rows.iter().any(|row| row.starts_with(&row_start) && row.ends_with(&row_end));
        assert!(has_row, "docs/planted-bugs.md lacks the row: {row_start} ... {row_end}");
    }
    assert_eq!(rows.len(), PLANTED_BUGS.len());
}

/// Returns the features of `sandplane-testpoint` in `cargo build --workspace` with `arguments`.
fn resolve_testpoint_features(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO"))
        .args([
            "tree",
            "--offline",
            "--workspace",
            "--edges=no-dev",
            "--invert=sandplane-testpoint",
        ])
        .args(["--depth=0", "--format={f}"])
        .args(arguments)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

#[test]
fn a_build_has_the_bugs_only_on_request() {
    assert_eq!(resolve_testpoint_features(&[]), "");
    assert_eq!(resolve_testpoint_features(&["--features=sandplane/planted-bugs"]), "planted-bugs");
}
