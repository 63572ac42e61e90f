//! `sandplane sim` as a command: its output, and replay in another process.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::process::{Command, Output};

use serde_json::Value;

fn run_sim(arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_sandplane"));
    command.args(["--ignore-environment", "sim"]).args(arguments).output().unwrap()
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
