//! `sandplane sim` as a command: its output, and replay in another process.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::process::{Command, Output};

use serde_json::Value;

const SMALL_SCENARIO: &str = r#"
version = 1
duration = "20s"
host.max_vms = 4
cluster = { host_count = 3, idle_timeout = "30s" }

[[class]]
name = "coding"
session_count = 12
active_count = 6
sandbox = { memory_size = "8MiB", disk_size = "8MiB", resident_memory = "4MiB", snapshot_history = 1 }
activity = { work_duration = "10s", request_interval = "1s", wait_duration = "2s" }
writes = { memory = "256KiB" }
working_set = { size = "256KiB" }
"#;

fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_sandplane"));
    command.args(["--ignore-environment", "sim"]).args(arguments);
    command
}

fn run_sim(arguments: &[&str]) -> Output {
    create_command(arguments).output().unwrap()
}

/// Writes [`SMALL_SCENARIO`] with `additions` to a temporary file.
fn write_scenario(additions: &str) -> tempfile::TempPath {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    std::fs::write(&path, format!("{SMALL_SCENARIO}{additions}")).unwrap();
    path
}

/// Returns the exit code of seed 1, and its standard output and standard error.
fn run_scenario(path: &tempfile::TempPath, flags: &[&str]) -> (Option<i32>, String) {
    let output = run_sim(&[&["--scenario", path.to_str().unwrap(), "--seed", "1"], flags].concat());
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn run_swarm(flag: &str, value: &str) -> Vec<Value> {
    let output = run_sim(&["--scenario", "swarm", "--json", flag, value]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = String::from_utf8(output.stdout).unwrap();
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn seed_replays_in_another_process_alone_and_in_a_sweep() {
    let sweep = run_swarm("--seeds", "100..104");
    assert!(sweep.iter().map(|line| &line["seed"]).eq(&[100, 101, 102, 103]));
    assert_eq!(run_swarm("--seeds", "101..103"), sweep[1..3]);
    assert_eq!(run_swarm("--seed", "103"), sweep[3..]);
    assert_ne!(sweep[0]["trace_hash"], sweep[1]["trace_hash"]);
    assert_eq!(sweep[0]["violations"], Value::Array(Vec::new()));
    for field in ["host_count", "session_count", "simulated_seconds", "event_count"] {
        assert!(sweep[0][field].as_f64().is_some_and(|value| value > 0.0), "{field}");
    }
}

#[test]
fn bad_arguments_are_refused_with_their_cause() {
    for (arguments, cause) in [
        (&["--scenario", "swarm", "--seeds", "5..5"][..], "the range is empty"),
        (&["--scenario", "swarm", "--seeds", "5"], "expected A..B"),
        (&["--scenario", "swarm", "--seed", "1", "--seeds", "1..2"], "cannot be used with"),
        (&["--scenario", "swarm"], "--seed"),
        (&["--scenario", "swam", "--seed", "1"], "swam"),
    ] {
        let output = run_sim(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(cause), "{arguments:?}: {message}");
    }
}

#[test]
fn closed_output_hides_neither_a_failure_nor_an_incomplete_sweep() {
    let (failing, passing) =
        (write_scenario("[simulation.expect]\nrollbacks.min = 1"), write_scenario(""));
    for (path, flags, expected_code) in [
        (&failing, &["--seed", "1"][..], 1),
        (&failing, &["--seed", "1", "--timeline"], 1),
        (&failing, &["--seeds", "0..2"], 1),
        (&passing, &["--seeds", "0..2", "--json"], 1),
        (&passing, &["--seeds", "0..2"], 0),
    ] {
        let (_, closed_pipe) =
            std::io::pipe().map(|(reader, writer)| (drop(reader), writer)).unwrap();
        let mut command = create_command(&["--scenario", path.to_str().unwrap()]);
        let output = command.args(flags).stdout(closed_pipe).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{flags:?}");
    }
}

#[test]
fn failure_of_the_detailed_run_also_fails_its_replay_and_the_timeline() {
    let path = write_scenario("[simulation.detailed]\ndivisor = 2\nexpect.rollbacks.min = 1");
    let (code, text) = run_scenario(&path, &["--stop-after", "1h"]);
    assert_eq!(code, Some(1), "{text}");
    let replay_flags: Vec<_> = text.rsplit_once("--seed 1").unwrap().1.split_whitespace().collect();
    assert_eq!(replay_flags, ["--detailed", "--stop-after", "1h"]);
    assert_eq!(run_scenario(&path, &replay_flags).0, Some(1));
    assert_eq!(run_scenario(&path, &["--timeline"]).0, Some(1));
}

#[test]
fn message_fault_that_selects_nothing_fails_the_run() {
    for (path, expected_code) in [("/raft/", 0), ("/no-such-path", 1)] {
        let fault = "[[simulation.message_fault]]\nat = '2s'\nduration = '1s'";
        let path = write_scenario(&format!("{fault}\neffect.lost_responses = '{path}'"));
        let (code, text) = run_scenario(&path, &[]);
        assert_eq!(code, Some(expected_code), "{text}");
        assert_eq!(text.contains("fault_not_injected"), expected_code == 1, "{text}");
    }
}

#[test]
fn endless_fault_breaks_no_promise_or_is_refused() {
    let run_fault = |kind, target| {
        let fault = format!("action.fault = {{ kind = '{kind}', target = '{target}' }}");
        run_scenario(&write_scenario(&format!("[[timeline]]\nat = '5s'\n{fault}")), &[])
    };
    for kind in ["partition", "partition_outbound", "partition_inbound", "pause", "kill"] {
        let (code, text) = run_fault(kind, "host");
        assert_eq!(code, Some(0), "{kind}: {text}");
    }
    for (kind, target) in [("partition_store", "host"), ("pause", "store"), ("pause", "leader")] {
        let (_, text) = run_fault(kind, target);
        assert!(text.contains("must have a `duration`"), "{kind} of {target}: {text}");
    }
}
