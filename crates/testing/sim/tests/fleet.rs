//! Scenario files: complete runs of a reduced fleet. `.ci/scenarios` runs each built-in one.

use std::time::Duration;

use sandplane_protocol::guest::ByteRange;
use sandplane_sim::fleet::{BUILT_IN_SCENARIOS, ReturnPhase, Scenario};
use sandplane_sim::{RunOptions, RunReport, render_report};
use sandplane_workload::history::{GuestRequest, Operation, Step};
use toml::{Table, Value};

/// Leaves 8 hosts and 2,000 sessions.
const DIVISOR: u64 = 100;

fn get_text(name: &str) -> &'static str {
    BUILT_IN_SCENARIOS.iter().find(|(built_in, _)| *built_in == name).expect("built-in name").1
}

/// Returns the reduced form of a scenario file, with other expectations.
fn reduce_scenario(text: &str, expectations: &str) -> Scenario {
    let parse = |text: &str| Value::Table(text.parse::<Table>().expect("valid TOML"));
    let mut document = parse(text);
    document["simulation"]["expect"] = parse("");
    let reduced = parse(&format!("divisor = {DIVISOR}\n[expect]\n{expectations}"));
    document["simulation"].as_table_mut().expect("a table").insert("reduced".into(), reduced);
    let scenario: Scenario =
        toml::to_string(&document).expect("a table").parse().expect("a valid scenario");
    scenario.to_reduced().expect("a valid reduced scenario")
}

fn run_reduced(text: &str, expectations: &str) -> RunReport {
    reduce_scenario(text, expectations).run(1, &RunOptions::default(), None)
}

fn list_rules(report: &RunReport) -> Vec<&'static str> {
    report.violations.iter().map(|violation| violation.rule).collect()
}

#[test]
fn built_in_scenarios_have_the_full_size() {
    for (name, text) in BUILT_IN_SCENARIOS {
        text.parse::<Scenario>().unwrap_or_else(|error| panic!("{name}: {error}"));
        let workload: sandplane_workload::file::Workload = text.parse().unwrap();
        let session_count: u32 = workload.classes.iter().map(|it| it.session_count.get()).sum();
        let race_count = if text.contains("simulation.race") { 2000 } else { 0 };
        assert_eq!(workload.cluster.host_count.get(), 800, "{name}");
        assert_eq!(session_count + race_count, 200_000, "{name}");
    }
}

#[test]
fn scenarios_of_slow_resources_are_valid() {
    for text in [
        include_str!("../scenarios/slow/disks.toml"),
        include_str!("../scenarios/slow/link.toml"),
        include_str!("../scenarios/slow/uploads.toml"),
    ] {
        text.parse::<Scenario>().unwrap();
    }
}

#[test]
fn built_in_scenarios_bound_their_misses_and_cold_resumes() {
    for (name, text) in BUILT_IN_SCENARIOS {
        let document: Table = text.parse().unwrap();
        let get_max = |measurement| {
            let max = document["simulation"]["expect"].get(measurement)?.get("max")?;
            max.clone().try_into::<f64>().ok()
        };
        assert!(get_max("missed_resumes").and(get_max("missed_requests")).is_some(), "{name}");
        // A miss counts as 60 s, so a higher bound on a percentile could not fail.
        let has_p99_bound = get_max("cold_resume_p99_seconds").is_some_and(|max| max < 60.0);
        assert!(has_p99_bound || get_max("missed_cold_resumes").is_some(), "{name}");
    }
}

#[test]
fn reduction_divides_the_bounds_of_counts_but_not_of_times() {
    let text = r#"
        version = 1
        duration = "10s"
        cluster = { host_count = 20, idle_timeout = "10s" }
        class = [{ name = "a", session_count = 200, active_count = 100, activity = { work_duration = "1h", wait_duration = "1s" } }]
        timeline = [{ at = "0s", action.return_burst.count = 50 }]

        [simulation]
        bytes_per_page = "32MiB"
        expect = { resumes.max = 35, resume_p50_seconds.min = 30, rollbacks.min = 10 }
        reduced = { divisor = 10, expect.rollbacks.max = 0 }"#;
    let scenario = text.parse::<Scenario>().unwrap().to_reduced().unwrap();
    let report = scenario.run(1, &RunOptions::default(), None);
    assert_eq!((report.host_count, report.session_count), (2, 20));
    let [time, count] = &report.violations[..] else { panic!("{:?}", report.violations) };
    assert!(time.message.ends_with("expected at least 30"), "{time}");
    assert_eq!(count.message, "resumes is 5; expected at most 4");
}

#[test]
fn first_answer_reads_the_working_set_and_the_last_write_with_scaled_pages() {
    let text = r#"
        version = 1
        duration = "60s"
        client.audit_share = 0.0
        cluster = { host_count = 1, idle_timeout = "5s" }
        simulation.bytes_per_page = "32MiB"

        [[class]]
        name = "a"
        session_count = 1
        active_count = 1
        sandbox.resident_memory = "1GiB"
        activity = { work_duration = "2s", wait_duration = "10s" }
        writes.memory = "96MiB"
        working_set.size = "4KiB""#;
    let options = RunOptions { records_timeline: true, ..RunOptions::default() };
    let report = text.parse::<Scenario>().unwrap().run(1, &options, None);
    assert_eq!(report.violations, []);
    let (mut last_write, mut is_first_request, mut answer_count) = (None, false, 0);
    for entry in &report.timeline {
        let Ok(Step::Invoke { operation, .. }) = serde_json::from_str(&entry.text) else {
            continue;
        };
        if let Operation::Guest { request, .. } = &operation {
            if is_first_request && let Some(written) = last_write {
                let GuestRequest::Digest { ranges, .. } = request else { panic!("{request:?}") };
                assert_eq!(ranges[1..], [ByteRange { length: 8, ..written }]);
                answer_count += 1;
            }
            if let GuestRequest::Write(extent) = request {
                last_write = Some(extent.range);
            }
        }
        is_first_request = matches!(operation, Operation::Resume { .. });
    }
    assert!(answer_count >= 4, "{answer_count}");
}

#[test]
fn full_uploads_outlast_every_timeout_because_they_share_bandwidth() {
    let expectations = "upload_max_before_wave_seconds = { min = 15, max = 90 }
        upload_max_seconds.min = 900
        peak_uploads_in_flight.min = 60
        returns_during_upload.min = 1";
    assert_eq!(run_reduced(get_text("idle-wave-full"), expectations).violations, []);
}

#[test]
fn fleet_roll_saves_every_vm_of_the_drained_hosts() {
    let expectations = "peak_uploads_in_flight.min = 90\npeak_dead_sessions.max = 0";
    assert_eq!(run_reduced(get_text("fleet-roll"), expectations).violations, []);
}

/// A VM that times out before its host's first heartbeat fails cannot be resumed during the
/// partition. Here the only idle timeouts occur 12 s into it, and their users return 15 s later.
#[test]
fn one_way_partition_disturbs_no_vm() {
    let mut document = get_text("heartbeat-partition-one-way").parse::<Table>().unwrap();
    document["class"][0]["activity"]["work_duration"] = "100d".into();
    document["timeline"].as_array_mut().unwrap().remove(0);
    let text = toml::to_string(&document)
        .unwrap()
        .replace("at = \"5s\"", "at = \"20s\"")
        .replace("host_count = 800", "host_count = 800\nidle_timeout = \"30s\"")
        + r#"
        [[class]]
        name = "returning"
        session_count = 4000
        activity = { work_duration = "1s", wait_duration = "45s" }

        [[timeline]]
        at = "0s"
        action.return_burst = { count = 4000, spread = "1s", class = "returning" }"#;
    let expectations = "peak_suspect_hosts.min = 4
        undisturbed_vms.min = 140
        undisturbed_requests.min = 500
        missed_requests.max = 0
        missed_resumes.max = 0";
    assert_eq!(run_reduced(&text, expectations).violations, []);
}

#[test]
fn watch_of_hosts_without_vms_fails_the_run() {
    let text = r#"
        version = 1
        duration = "20s"
        cluster.host_count = 2
        client.audit_share = 1.0
        class = [{ name = "returning", session_count = 2 }]
        timeline = [{ at = "10s", action.return_burst = { count = 2, spread = "1s" } }]
        simulation.bytes_per_page = "32MiB"
        simulation.undisturbed_hosts = { at = "1s", duration = "5s", count = 2 }"#;
    let report = text.parse::<Scenario>().unwrap().run(0, &RunOptions::default(), None);
    assert_eq!(list_rules(&report), ["nothing_watched"]);
}

#[test]
fn partition_that_outlasts_the_lease_fails_the_check_for_undisturbed_vms() {
    let text = get_text("heartbeat-partition")
        .replace("host_count = 800", "host_count = 800\nlease_duration = \"30s\"");
    let rules = list_rules(&run_reduced(&text, ""));
    assert!(matches!(rules[..], ["vm_stopped" | "request_failed", ..]), "{rules:?}");
}

/// Users return just before the partition, so that their VMs are still loading when it begins.
fn get_store_partition_with_loading_vms() -> String {
    let returns =
        "[[timeline]]\nat = \"4s\"\naction.return_burst = { count = 2000, spread = \"500ms\" }";
    format!("{}\n{returns}\n", get_text("heartbeat-partition-store"))
}

#[test]
fn request_blocked_on_a_missing_page_is_answered_after_the_store_partition() {
    let report = run_reduced(&get_store_partition_with_loading_vms(), "blocked_requests.min = 1");
    assert_eq!(report.violations, []);
}

/// The last request of each period is due 100 microseconds after the previous one. If that one is
/// blocked until its timeout, the last has less than a round trip left.
#[test]
fn request_queued_behind_a_blocked_one_is_not_cancelled_before_it_can_be_answered() {
    let mut document = get_store_partition_with_loading_vms().parse::<Table>().unwrap();
    document["class"][0]["activity"]["work_duration"] = "6s 100us".into();
    let report = run_reduced(&toml::to_string(&document).unwrap(), "blocked_requests.min = 1");
    assert_eq!(report.violations, []);
}

#[test]
fn blocked_request_that_gets_no_answer_after_the_store_partition_fails_the_run() {
    let text = get_store_partition_with_loading_vms()
        + "[[timeline]]\nat = \"90s\"\naction.set_store.error_probability = 1.0\n"
        + "[[timeline]]\nat = \"3m\"\naction.set_store = {}";
    let text = text.replace("duration = \"110s\"", "duration = \"3m\"");
    assert_eq!(list_rules(&run_reduced(&text, "")).first(), Some(&"request_still_fails"));
}

#[test]
fn store_partition_does_not_excuse_a_request_that_is_not_blocked_on_a_page() {
    let fault = r#"
        [[timeline]]
        at = "10s"
        action.fault = { kind = "pause", target = "host", duration = "70s" }"#;
    let text = format!("{}{fault}", get_text("heartbeat-partition-store"));
    assert_eq!(list_rules(&run_reduced(&text, "")).first(), Some(&"request_failed"));
}

#[test]
fn hosts_that_never_return_are_lost_and_their_sessions_roll_back() {
    let expectations = "peak_lost_hosts.min = 1\nrollbacks.min = 1\npeak_dead_sessions.max = 0";
    let report = run_reduced(get_text("heartbeat-partition-dead-hosts"), expectations);
    assert_eq!(report.violations, []);
}

#[test]
fn replica_race_rejects_stale_evictions() {
    let expectations = "rejected_stale_evictions.min = 10\nleader_changes.min = 4";
    assert_eq!(run_reduced(get_text("replica-race"), expectations).violations, []);
}

#[test]
fn stop_during_the_watch_the_settling_or_the_audit_is_no_violation() {
    let text = get_text("heartbeat-partition").replace("audit_share = 0.002", "audit_share = 1.0");
    let scenario = reduce_scenario(&text, "");
    for seconds in [20, 111, 125] {
        let report = scenario.run(1, &RunOptions::default(), Some(Duration::from_secs(seconds)));
        assert_eq!(report.violations, [], "after {seconds} s");
        assert!(!report.measurements.contains_key("verified_answers"), "after {seconds} s");
    }
}

#[test]
fn value_below_min_is_reported_down_to_known_min_and_fails_below_it() {
    // The run has 3 suspect hosts.
    let run_with_known_min = |known_min: u32| {
        let bounds = format!("peak_suspect_hosts = {{ min = 5, known_min = {known_min} }}");
        run_reduced(get_text("heartbeat-partition"), &bounds)
    };
    let report = run_with_known_min(3);
    assert_eq!(report.violations, []);
    assert_eq!(report.measurements.get("peak_suspect_hosts_below_min"), Some(&5.0));
    assert_eq!(list_rules(&run_with_known_min(4)), ["expectation_not_met"]);
}

#[test]
fn value_above_max_is_reported_up_to_known_max_and_excuses_no_other_bound() {
    // The run has 3 suspect hosts.
    let run_with_bounds = |bounds: &str| run_reduced(get_text("heartbeat-partition"), bounds);
    let report = run_with_bounds(
        "peak_suspect_hosts = { max = 1, known_max = 3 }\ninitial_active_sessions.max = 0",
    );
    assert_eq!(report.measurements.get("peak_suspect_hosts_exceeds_max"), Some(&1.0));
    let passed = RunReport { violations: Vec::new(), ..report.clone() };
    let page = render_report("name", &passed).unwrap();
    for text in ["passed, with missed bounds", "peak_suspect_hosts is 3; expected at most 1"] {
        assert!(page.contains(text), "the page lacks {text:?}");
    }
    assert_eq!(list_rules(&report), ["expectation_not_met"]);
    assert!(report.violations[0].message.contains("initial_active_sessions"));
    let report = run_with_bounds("peak_suspect_hosts = { max = 1, known_max = 2 }");
    assert_eq!(list_rules(&report), ["expectation_not_met"]);
}

/// Panics if a reduced run of the built-in scenario `name` needs a `known_max`.
fn assert_no_known_max_needed(name: &str, seed: u64) {
    let scenario: Scenario = get_text(name).parse().expect("a valid scenario");
    let reduced = scenario.to_reduced().expect("a valid reduced scenario");
    let report = reduced.run(seed, &RunOptions::default(), None);
    let measurement = report.measurements.keys().find(|it| it.ends_with("_exceeds_max"));
    assert_eq!(measurement, None, "seed {seed} needs a known_max");
}

/// An expected failure (journal/restored-scenario-bounds.md). About one seed in three shows it.
#[test]
#[should_panic(expected = "needs a known_max")]
fn partitions_meet_their_bounds_on_missed_requests() {
    (0..50).for_each(|seed| assert_no_known_max_needed("heartbeat-partition-store", seed));
}

/// An expected failure (journal/pins.md).
#[test]
#[should_panic(expected = "needs a known_max")]
fn waves_meet_their_latency_bounds() {
    assert_no_known_max_needed("fleet-roll", 0);
}

#[test]
fn unmet_expectation_fails_the_run_and_appears_in_its_page() {
    let scenario = reduce_scenario(get_text("heartbeat-partition"), "peak_suspect_hosts.max = 2");
    let report = scenario.run(1, &RunOptions { records_metrics: true, ..Default::default() }, None);
    assert_eq!(list_rules(&report), ["expectation_not_met"]);
    let page = render_report("<name>", &report).unwrap();
    for text in ["peak_suspect_hosts is 3; expected at most 2", "&lt;name&gt;", "Store bandwidth"] {
        assert!(page.contains(text), "the page lacks {text:?}");
    }
    assert_eq!(page.matches("<svg").count(), 8);
    assert!(!page.contains("NaN") && !page.contains("src=") && !page.contains("href="));

    // Recording does not change the run.
    let options = RunOptions {
        records_timeline: true,
        timeline_session: Some("s-1".parse().unwrap()),
        ..Default::default()
    };
    let replay = scenario.run(1, &options, None);
    assert_eq!(replay.trace_hash, report.trace_hash);
    assert!(replay.timeline.iter().any(|entry| entry.session == options.timeline_session));
}

#[test]
fn invalid_setting_is_refused_with_its_name() {
    for (old, new, expected) in [
        ("bytes_per_page = \"32MiB\"", "bytes_per_page = \"3MB\"", "simulation.bytes_per_page"),
        ("bytes_per_page =", "page =", "unknown field `page`"),
        ("undisturbed_vms =", "vms =", "simulation.expect.vms"),
        ("min = 14_000", "min = 2, max = 1", "simulation.expect.undisturbed_vms"),
        ("\"90s\", count = 300 }", "\"90s\", count = 801 }", "undisturbed_hosts.count"),
        ("{ at = \"5s\"", "{ at = \"50s\"", "must end within `duration`"),
        ("target = \"host\", count = 300", "target = \"store\"", "timeline[1]"),
    ] {
        let text = get_text("heartbeat-partition").replace(old, new);
        let error = text.parse::<Scenario>().unwrap_err().to_string();
        assert!(error.contains(expected), "{new}: {error}");
    }
}

#[test]
fn report_has_the_intervals_of_faults_and_the_phases_of_the_slowest_resumes() {
    let text = r#"
        version = 1
        duration = "40s"
        cluster = { host_count = 8, idle_timeout = "1m" }
        class = [{ name = "a", session_count = 400, active_count = 40, sandbox.snapshot_history = 1, activity = { work_duration = "1h", wait_duration = "1h" } }]
        timeline = [
            { at = "0s", action.return_burst = { count = 200, spread = "40s" } },
            { at = "30s", action.fault = { kind = "kill", target = "coordinator", count = 3, duration = "3s" } },
        ]

        [simulation]
        bytes_per_page = "32MiB"
        host_fault = [{ at = "2s", duration = "15s", count = 3, effect.latency = "2s" }]"#;
    let report = text.parse::<Scenario>().unwrap().run(1, &RunOptions::default(), None);
    assert_eq!(report.violations, []);
    let intervals = &report.fault_intervals;
    let names: Vec<_> = intervals.iter().map(|interval| interval.name.as_str()).collect();
    let slow_names = ["3 hosts slow: start", "3 hosts slow: rest", "3 hosts slow: afterwards"];
    assert_eq!(names, [&slow_names[..], &["3 replicas killed"]].concat());
    assert!(report.measurements["moved_restores"] >= 1.0);
    let [start, .., outage] = &intervals[..] else { unreachable!() };
    assert_eq!(report.measurements["host_fault_p99_seconds"], start.latency_seconds[1]);
    // A move takes at least 25 ms until the probe, and 100 ms of silence.
    assert!((0.125..0.6).contains(&start.latency_seconds[2]), "{start:?}");
    assert!(outage.latency_seconds[2] > 3.0, "{outage:?}");
    // A resume waits for an election, each host's next heartbeat and the store. That takes 2.0 to 2.1 s
    // in about one seed of 50.
    let measure_recovery = |seed| {
        let report = text.parse::<Scenario>().unwrap().run(seed, &RunOptions::default(), None);
        report.fault_intervals.last().unwrap().recovery_seconds.unwrap()
    };
    let mut recovery_seconds: Vec<_> = (1..=8).map(measure_recovery).collect();
    recovery_seconds.sort_by(f64::total_cmp);
    assert!(recovery_seconds[6] < 2.0 && recovery_seconds[7] < 2.2, "{recovery_seconds:?}");

    let cause = report.tail_causes.iter().find(|cause| cause.class == "cold_resume").unwrap();
    assert_eq!((cause.phase, cause.max_seconds), (ReturnPhase::Request, outage.latency_seconds[2]));
    let total_seconds: f64 = cause.mean_phase_seconds.iter().sum();
    assert!((3.0..=cause.max_seconds + 1e-6).contains(&total_seconds), "{cause:?}");
}
