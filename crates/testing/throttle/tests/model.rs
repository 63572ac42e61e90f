//! `StoreProfile` and `StoreModel` in simulated time.

use std::time::Duration;

use futures::future::join_all;
use sandplane_runtime::Runtime;
use sandplane_runtime_sim::Simulation;
use sandplane_throttle::{ByteSize, Rejection, RequestKind, StoreModel, StoreProfile};

const PROFILE: &str = r#"
    upload_bandwidth = "25GB"
    download_bandwidth = "100GB"
    connection_bandwidth = "81MiB"
    get_latency = { p50 = "26ms", p99 = "90ms" }
    put_latency = "70ms"
    stall_probability = 0.0005
    stall_duration = "1s"
    prefix_get_rate = 5500
    prefix_put_rate = 3500
"#;

fn parse_profile(text: &str) -> Result<StoreProfile, String> {
    let profile: StoreProfile = toml::from_str(text).map_err(|error| error.to_string())?;
    profile.validate().map(|()| profile).map_err(|error| error.to_string())
}

fn run_test(profile: &str, test: impl AsyncFnOnce(Runtime, StoreModel)) {
    let simulation = Simulation::new(0);
    let runtime = simulation.world().start_process("store").runtime();
    let model = StoreModel::new(runtime.clone(), parse_profile(profile).expect("valid profile"));
    simulation.block_on(test(runtime, model.expect("valid profile")));
}

#[test]
fn profile_round_trips_exactly() {
    let profile = parse_profile(PROFILE).unwrap();
    assert_eq!(profile.upload_bandwidth, Some(ByteSize(25_000_000_000)));
    assert_eq!(profile.connection_bandwidth, Some(ByteSize(81 << 20)));
    for profile in [profile, StoreProfile::default()] {
        assert_eq!(parse_profile(&toml::to_string(&profile).unwrap()).unwrap(), profile);
        let json = serde_json::to_string(&profile).unwrap();
        assert_eq!(serde_json::from_str::<StoreProfile>(&json).unwrap(), profile);
    }
}

#[test]
fn invalid_profile_names_the_cause() {
    for (text, cause) in [
        ("bandwidth = 1", "unknown field `bandwidth`"),
        ("upload_bandwidth = 0", "`upload_bandwidth` must be above 0"),
        ("error_probability = nan", "`error_probability` must be between 0 and 1"),
        ("get_latency = 5", "a duration such as"),
        ("get_latency = '366d'", "at most 365 days"),
        ("put_latency = { p50 = '1s', p99 = '200d 200d' }", "at most 365 days"),
        ("stall_duration = '18446744073709551615s 1000ms'", "at most 365 days"),
        ("get_latency = { p50 = '1s' }", "missing field `p99`"),
        ("put_latency = { p50 = '2s', p99 = '1s' }", "`put_latency` must have 0 < p50 <= p99"),
    ] {
        let error = parse_profile(text).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn latency_has_the_configured_percentiles_and_stalls() {
    run_test(PROFILE, async |runtime, model| {
        let mut latencies = Vec::new();
        for _ in 0..40_000 {
            let start = runtime.now();
            model.admit(RequestKind::Read, "key").await.unwrap();
            latencies.push((runtime.now() - start).as_millis());
        }
        latencies.sort();
        assert!((25..=26).contains(&latencies[20_000]));
        assert!((85..=95).contains(&latencies[39_600]));
        assert!((8..=35).contains(&latencies.iter().filter(|&&millis| millis >= 1000).count()));
    });
}

#[test]
fn rate_limit_applies_to_each_prefix_and_kind() {
    run_test("prefix_put_rate = 100", async |runtime, model| {
        let count_admitted = async |kind, key| {
            let results = join_all((0..150).map(|_| model.admit(kind, key))).await;
            results.iter().filter(|&&result| result != Err(Rejection::Throttled)).count()
        };
        assert_eq!(count_admitted(RequestKind::Write, "a/1").await, 100);
        assert_eq!(count_admitted(RequestKind::Write, "a/2").await, 0);
        assert_eq!(count_admitted(RequestKind::Write, "b/1").await, 100);
        assert_eq!(count_admitted(RequestKind::Read, "a/1").await, 150);
        for _ in 0..10 {
            runtime.sleep(Duration::from_millis(250)).await;
            assert_eq!(count_admitted(RequestKind::Write, "a/1").await, 25);
        }
    });
}

#[test]
fn key_correlation_applies_to_one_key_and_keeps_the_spread() {
    for (correlation, second_key, expected) in
        [(0.0, "a", 0.0), (0.6, "a", 0.6), (1.0, "a", 1.0), (1.0, "b", 0.0)]
    {
        let profile = format!(
            "get_latency = {{ p50 = '10ms', p99 = '100ms' }}\nkey_correlation = {correlation:?}"
        );
        run_test(&profile, async |runtime, model| {
            // The logarithm of a latency over its median has a variance of 0.98.
            let measure_deviate = async |key| {
                let start = runtime.now();
                model.admit(RequestKind::Read, key).await.unwrap();
                ((runtime.now() - start).as_secs_f64() / 0.01).ln()
            };
            let (mut covariance, mut variance) = (0.0, 0.0);
            for _ in 0..4000 {
                let deviates = join_all(["a", second_key].map(&measure_deviate)).await;
                covariance += deviates[0] * deviates[1] / 4000.0;
                variance += deviates[0] * deviates[0] / 4000.0;
                runtime.sleep(Duration::from_secs(1)).await;
            }
            assert!((variance - 0.98).abs() < 0.1, "variance {variance}");
            assert!((covariance / variance - expected).abs() < 0.06, "covariance {covariance}");
        });
    }
}
