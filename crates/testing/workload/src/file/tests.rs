use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;

const SMOKE: &str = include_str!("../../../../../workloads/smoke.toml");

#[test]
fn shipped_workloads_are_valid() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../workloads");
    let entries = ["", "/profiles", "/resume"]
        .map(|it| std::fs::read_dir(format!("{directory}{it}")).unwrap());
    let paths = entries.into_iter().flatten().map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths.filter(|path| path.extension() == Some("toml".as_ref())).collect();
    assert!(!paths.is_empty());
    for path in paths {
        let result = std::fs::read_to_string(&path).unwrap().parse::<Workload>();
        assert_eq!(result.err(), None, "{}", path.display());
    }
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    let text = format!("\u{feff}{}", SMOKE.replace('\n', "\r\n"));
    assert_eq!(text.parse::<Workload>().unwrap(), SMOKE.parse().unwrap());
}

#[test]
fn errors_name_the_field_and_the_cause() {
    for (old, new, field, cause) in [
        ("version = 1", "version = 2", "`version`", "be 1"),
        ("version = 1", "", "`version`", "missing field"),
        ("seed", "sead", "`sead`", "unknown field"),
        ("host_count = 3", "host_count = 0", "cluster.host_count", "nonzero"),
        ("\"1s\"\n\n[store]", "\"1ms\"\n[store]", "idle_timeout", "between"),
        ("\"5s\"", "5", "`duration`", "expected a duration"),
        ("\"5s\"", "\"9000years\"", "`duration`", "at most 365 days"),
        ("\"5s\"", "\"18446744073709551615s 1000ms\"", "`duration`", "at most 365 days"),
        ("cold_share = 1.0", "cold_share = nan", "class[0].activity.cold_share", "0 to 1"),
        ("\"200ms\"\nwait", "\"0s\"\nwait", "activity.request_interval", "above 0"),
        ("min = 1, max = 16", "min = 17, max = 16", "writes.run_pages", "`min`"),
        ("sigma = 1.0", "sigma = -1.0", "memory.lognormal.sigma", "0 to 1000000"),
        ("lognormal", "normal", "class[0].writes.memory", "unknown variant `normal`"),
        ("\"1MiB\" } }\ndisk", "\"1MiB\" }, max = 1 }\ndisk", "writes.memory", "`max`"),
        ("[0.0, \"10ms\"], ", "", "wait_duration", "probability 0"),
        ("\"800ms\"", "\"8s\"", "wait_duration", "ascend"),
        ("[[1, 0], [1, 1]]", "[]", "snapshot_history", "weight above 0"),
        ("disk = \"64KiB\"", "disk = \"64 pages\"", "class[0].writes.disk", "64 pages"),
        ("disk = \"64KiB\"", "disk = -1", "class[0].writes.disk", "-1"),
        ("disk = \"64KiB\"", "disk = \"8MiB\"", "writes.disk", "fit the 7.0 MiB"),
        ("size = \"4MiB\"", "size = \"4MB\"", "sandbox.memory_size", "multiple of 4096"),
        ("template = \"smoke\"", "template = \"x\"", "sandbox.template", "name of a `template`"),
        ("active_count = 6", "active_count = 13", "active_count", "session_count"),
        ("count = 1 }", "count = 4 }", "timeline[1]", "number of nodes, 3"),
        ("\"3500ms\"", "\"5s\"", "timeline[2]", "`duration`"),
        ("count = 3,", "count = 3, class = \"x\",", "timeline[2]", "name of a `class`"),
    ] {
        assert!(SMOKE.contains(old), "{old}");
        let message = SMOKE.replacen(old, new, 1).parse::<Workload>().unwrap_err().to_string();
        assert!(message.contains(field) && message.contains(cause), "{new}: {message}");
    }
}

#[test]
fn distributions_have_the_stated_quantiles() {
    for (text, expected_p50, expected_p90) in [
        ("7", 7.0, 7.0),
        ("{ uniform = { min = 10, max = 20 } }", 15.0, 19.0),
        ("{ lognormal = { median = 80, sigma = 1 } }", 80.0, 288.2),
        ("{ lognormal = { median = 80, sigma = 1, max = 100 } }", 80.0, 100.0),
        ("{ quantiles = [[0, 0], [0.5, 38], [0.9, 384], [1, 400]] }", 38.0, 384.0),
        ("{ quantiles = [[0, 1], [1, 100]] }", 10.0, 63.1),
        ("{ choice = [[3, 5], [1, 50]] }", 5.0, 50.0),
    ] {
        let value: toml::Value = text.parse().unwrap();
        let distribution: Distribution<Number> = value.try_into().unwrap();
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut values: Vec<_> = (0..50_000).map(|_| distribution.draw(&mut rng)).collect();
        values.sort_by(f64::total_cmp);
        for (actual, expected) in [(values[25_000], expected_p50), (values[45_000], expected_p90)] {
            assert!((actual / expected - 1.0).abs() < 0.04, "{text}: {actual}, not {expected}");
        }
    }
}
