//! Scaled pages give the latencies of real ones.

use sandplane_sim::fleet::Scenario;
use sandplane_sim::{RunOptions, RunReport};

/// Two sessions that return every 2 s, each time on the other host. Constant latencies leave only
/// the model's error and that of the drawn runs.
fn create_text(resident_size: &str, working_set_size: &str, simulation: &str) -> String {
    let create_class = |name: &str, change_share: f64| {
        format!(
            r#"
            [[class]]
            name = "{name}"
            session_count = 1
            sandbox = {{ resident_memory = "{resident_size}", snapshot_history = 1 }}
            activity = {{ work_duration = "10ms", wait_duration = "2s", evict_share = 1.0, cold_share = 1.0 }}
            writes = {{ memory = "2MiB", run_pages.uniform = {{ min = 1, max = 64 }} }}
            working_set = {{ size = "{working_set_size}", change_share = {change_share:?}, recent_share = 0.0, run_pages.uniform = {{ min = 1, max = 64 }} }}"#
        )
    };
    format!(
        r#"
        version = 1
        duration = "20s"
        client.audit_share = 0.0
        cluster = {{ host_count = 2, idle_timeout = "10s" }}
        store = {{ connection_bandwidth = "20MB", get_latency = "26ms", put_latency = "70ms" }}
        timeline = [{{ at = "0s", action.return_burst = {{ count = 2, spread = "1s", unused_only = true }} }}]
        simulation = {{ {simulation} }}
        {}{}"#,
        create_class("stable", 0.0),
        create_class("changing", 0.25),
    )
}

fn run_scenario(text: &str) -> RunReport {
    let report =
        text.parse::<Scenario>().expect("a valid scenario").run(1, &RunOptions::default(), None);
    assert_eq!(report.violations, []);
    assert!(report.measurements["cold_resumes"] >= 9.0, "{:?}", report.measurements);
    report
}

#[track_caller]
fn assert_agreement(name: &str, scaled: &RunReport, expected: &RunReport) {
    let (scaled, expected) = (scaled.measurements[name], expected.measurements[name]);
    assert!((scaled / expected - 1.0).abs() <= 0.2, "{name} is {scaled}; expected {expected}");
}

/// Returns the reports with real pages and with fine ones.
fn run_with_both_page_sizes(resident_size: &str, host_count: u32) -> [RunReport; 2] {
    ["", "bytes_per_page = '128KiB'"].map(|simulation| {
        let text = create_text(resident_size, "6MiB", simulation);
        run_scenario(&text.replace("host_count = 2", &format!("host_count = {host_count}")))
    })
}

#[test]
fn fine_pages_agree_with_real_pages_on_a_partly_cached_session() {
    let [real, fine] = run_with_both_page_sizes("48MiB", 2);
    assert_agreement("cold_resume_p50_seconds", &fine, &real);
    assert_agreement("changing_resume_p50_seconds", &fine, &real);
}

#[test]
fn fine_pages_agree_with_real_pages_on_stable_and_changing_working_sets() {
    // Of two hosts each has pinned the packs, and a small VM is loaded before most of its faults.
    let [real, fine] = run_with_both_page_sizes("192MiB", 24);
    assert_agreement("cold_resume_p50_seconds", &fine, &real);
    assert_agreement("changing_resume_p50_seconds", &fine, &real);
    let get_median = |class| real.measurements[&format!("{class}_p50_seconds")];
    assert!(get_median("changing_resume") > 2.0 * get_median("cold_resume"), "too few faults");
}

#[test]
fn coarse_pages_agree_with_fine_pages_on_a_stable_working_set_and_report_no_other() {
    let [fine, coarse] = ["128KiB", "8MiB"].map(|bytes_per_page| {
        let simulation = format!("bytes_per_page = '{bytes_per_page}'");
        let text = create_text("1GiB", "24MiB", &simulation);
        run_scenario(&text.replace("20MB", "85MB"))
    });
    assert_agreement("cold_resume_p50_seconds", &coarse, &fine);
    assert!(coarse.measurements["changing_resumes"] >= 9.0);
    assert!(!coarse.measurements.contains_key("changing_resume_p50_seconds"));
}

#[test]
fn detailed_run_adds_its_latencies_and_fails_on_its_own_bounds() {
    let simulation = "bytes_per_page = '32MiB', \
        detailed = { divisor = 1, expect.changing_resume_p50_seconds.max = 0.1 }";
    let scenario: Scenario = create_text("256MiB", "6MiB", simulation).parse().unwrap();
    let report = scenario.run(1, &RunOptions::default(), None);
    let seconds = report.measurements["detailed_changing_resume_p50_seconds"];
    let messages: Vec<_> = report.violations.iter().map(|it| it.message.clone()).collect();
    let expected =
        format!("changing_resume_p50_seconds is {seconds}; expected at most 0.1 (with --detailed)");
    assert_eq!(messages, [expected]);
}

#[test]
fn run_that_ends_early_reports_its_latencies() {
    let text = create_text("256MiB", "6MiB", "bytes_per_page = '128KiB'");
    let limit = Some(std::time::Duration::from_secs(10));
    let report = text.parse::<Scenario>().unwrap().run(1, &RunOptions::default(), limit);
    assert_eq!(report.measurements["cold_resumes"], 5.0);
    assert!(report.measurements.contains_key("cold_resume_p99_seconds"));
}
