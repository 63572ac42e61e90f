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

/// Returns a seed below the bound that passes, and in which `swarm` catches `bug`.
fn find_catching_seed(bug: &PlantedBug) -> Result<u64, String> {
    let PlantedBug { name, detection: Detection::Swarm { invariant, check, seed_bound } } = *bug
    else {
        return Err(format!("a scripted test catches {}", bug.name));
    };
    let options = RunOptions { planted_bug: Some(name.to_owned()), ..RunOptions::default() };
    let catches_bug = |&seed: &u64| {
        let violations = Plan::generate(seed).run(&options).violations;
        violations.first().is_some_and(|first| (first.invariant, first.rule) == (invariant, check))
    };
    let seed = (0..seed_bound).find(catches_bug).ok_or_else(|| {
        format!("{name} does not cause {invariant:?} {check} in seeds 0..{seed_bound}")
    })?;
    println!("{name}: seed {seed} of {seed_bound}");
    match Plan::generate(seed).run(&RunOptions::default()).violations.first() {
        Some(violation) => Err(format!("seed {seed} fails without {name}: {violation}")),
        None => Ok(seed),
    }
}

fn list_swarm_bugs(is_rare: bool) -> impl Iterator<Item = (&'static PlantedBug, Invariant)> {
    PLANTED_BUGS.iter().filter_map(move |bug| match bug.detection {
        Detection::Swarm { invariant, seed_bound, .. } => {
            ((seed_bound >= RARE_SEED_BOUND) == is_rare).then_some((bug, invariant))
        }
        Detection::Test(_) => None,
    })
}

/// Each bug has one thread, because a parallel search wastes one seed for each core.
fn assert_swarm_catches_bugs(is_rare: bool) {
    let (bugs, misses) = (Mutex::new(list_swarm_bugs(is_rare)), Mutex::new(Vec::new()));
    let take_bug = || bugs.lock().unwrap().next();
    let search_bugs = || {
        while let Some((bug, _)) = take_bug() {
            let miss = find_catching_seed(bug).err();
            misses.lock().unwrap().extend(miss);
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get() {
            scope.spawn(search_bugs);
        }
    });
    assert_eq!(misses.into_inner().unwrap(), [""; 0]);
}

#[test]
fn swarm_catches_each_frequent_bug_in_a_seed_that_passes_without_it() {
    assert_swarm_catches_bugs(false);
}

#[test]
#[ignore = "runs thousands of seeds"]
fn swarm_catches_each_rare_bug_in_a_seed_that_passes_without_it() {
    assert_swarm_catches_bugs(true);
}

#[test]
fn writes_that_a_host_does_not_measure_also_miss_their_checkpoint() {
    let bug = PLANTED_BUGS.iter().find(|bug| bug.name == "r23_only_requests_are_unsaved").unwrap();
    let options = RunOptions { planted_bug: Some(bug.name.to_owned()), ..RunOptions::default() };
    let report = Plan::generate(find_catching_seed(bug).unwrap()).run(&options);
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
