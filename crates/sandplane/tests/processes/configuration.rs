//! Settings from flags, the environment and files. No test here starts a cluster.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use crate::support::{create_command, run_command};

/// A complete configuration except for `id`, which is out of range so that no node starts.
const COORDINATOR_SETTINGS: &str = r#"
id = 7
coordinators = ["http://127.0.0.1:1"]
listen = "127.0.0.1:0"
data_dir = "data"
"#;

fn create_configured_command(arguments: &str, settings: &str) -> (TempDir, Command) {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("node.toml"), settings).unwrap();
    let mut command = create_command(arguments);
    command.current_dir(&directory);
    (directory, command)
}

#[test]
fn flags_override_the_environment_which_overrides_the_file() {
    let windows_settings = format!("\u{feff}{}", COORDINATOR_SETTINGS.replace('\n', "\r\n"));
    let cases = [
        ("coordinator --config node.toml", None, "--id is 7"),
        ("--config node.toml coordinator", Some(("SANDPLANE_ID", "8")), "--id is 8"),
        ("coordinator --config node.toml --id 9", Some(("SANDPLANE_ID", "8")), "--id is 9"),
        (
            "coordinator --config node.toml --ignore-environment",
            Some(("SANDPLANE_ID", "x")),
            "--id is 7",
        ),
        ("coordinator", Some(("SANDPLANE_CONFIG", "node.toml")), "--id is 7"),
        (
            "coordinator --config node.toml",
            Some(("SANDPLANE_IDD", "8")),
            "unknown environment variable SANDPLANE_IDD",
        ),
    ];
    for (arguments, variable, expected) in cases {
        let (_directory, mut command) = create_configured_command(arguments, &windows_settings);
        run_command(command.envs(variable)).expect_failure(1, &[expected]);
    }
}

#[test]
fn bad_file_entries_are_named() {
    let cases: [(&str, &[&str]); 7] = [
        ("lease_duraton = \"2s\"", &["unknown key `lease_duraton`", "node.toml", "lease_duration"]),
        ("lease_duration = \"soon\"", &["lease_duration", "soon", "node.toml"]),
        ("lease_duration = 5", &["lease_duration", "unit"]),
        ("lease_duration = [\"2s\"]", &["lease_duration", "array"]),
        ("lease_duration = 2s", &["node.toml", "line 6"]),
        ("api_token = \"0123456789abcdef\"", &["unknown key `api_token`"]),
        ("s3_endpoint = \"store\"", &["s3_endpoint", "store"]),
    ];
    for (entry, expected) in cases {
        let settings = format!("{COORDINATOR_SETTINGS}{entry}\n");
        let (_directory, mut command) =
            create_configured_command("coordinator --config node.toml", &settings);
        run_command(&mut command).expect_failure(2, expected);
    }
}

#[test]
fn bad_flags_and_variables_are_named_before_anything_starts() {
    let host = "host --id h --coordinators http://127.0.0.1:1 --data-dir data";
    let cases: [(_, _, _, &[&str]); _] = [
        ("dev --port 0 --hosts 0", None, 2, &["--hosts"]),
        ("dev --port 0 --idle-timeout soon", None, 2, &["--idle-timeout", "soon"]),
        ("coordinator --lease-duration 1M", None, 2, &["--lease-duration", "ambiguous"]),
        ("dev --port 0 --lease-duration 0s", None, 1, &["lease_duration"]),
        ("coordinator --client-timeout 366d", None, 2, &["--client-timeout", "365 days"]),
        (host, Some(("SANDPLANE_CLIENT_TIMEOUT", "366d")), 2, &["CLIENT_TIMEOUT", "365 days"]),
        ("dev --port 0 --store-upload-bandwidth 0", None, 2, &["--store-upload-bandwidth"]),
        ("dev --port 0 --store-latency 5MB", None, 2, &["--store-latency", "5MB"]),
        ("dev --port 0", Some(("SANDPLANE_HOSTS", "many")), 2, &["SANDPLANE_HOSTS", "many"]),
        ("dev --port 0 --config missing.toml", None, 2, &["missing.toml"]),
        ("dev --port 0 --data-dir node.toml", None, 1, &["node.toml"]),
        (host, None, 1, &["--host-token-file", "SANDPLANE_HOST_TOKEN"]),
        (host, Some(("SANDPLANE_HOST_TOKEN", "short")), 1, &["SANDPLANE_HOST_TOKEN", "16"]),
        (host, Some(("SANDPLANE_HOST_TOKEN", "host.other.0123456789")), 1, &["token host h"]),
        (host, Some(("SANDPLANE_LISTEN", "0.0.0.0:0")), 1, &["--advertise-url"]),
        (host, Some(("SANDPLANE_MAX_MEMORY", "0")), 1, &["--max-memory"]),
        ("session list", None, 1, &["sandplane dev", "sandplane-data"]),
    ];
    for (arguments, variable, code, expected) in cases {
        let (directory, mut command) = create_configured_command(arguments, "");
        run_command(command.envs(variable)).expect_failure(code, expected);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1, "{arguments} created a file");
    }
}

#[test]
fn cluster_flag_overrides_the_coordinators_of_the_environment_and_the_file() {
    let url = "http://127.0.0.1:1";
    let (coordinators, cluster) =
        (("SANDPLANE_COORDINATORS", url), ("SANDPLANE_CLUSTER", "absent"));
    for (arguments, variable, code, expected) in [
        ("session delete s --cluster absent", Some(coordinators), 1, "no cluster found"),
        ("fleet --cluster absent hosts", Some(coordinators), 1, "no cluster found"),
        ("session delete s --cluster absent --config node.toml", None, 1, "no cluster found"),
        ("session delete s --config node.toml", Some(cluster), 2, "both select a cluster"),
        (&format!("session delete s --coordinators {url}"), Some(cluster), 1, "--api-token-file"),
    ] {
        let settings = format!("coordinators = [{url:?}]");
        let (_directory, mut command) = create_configured_command(arguments, &settings);
        run_command(command.envs(variable)).expect_failure(code, &[expected]);
    }
}

#[test]
fn syntax_error_does_not_quote_the_file() {
    let (_directory, mut command) =
        create_configured_command("store --config node.toml", "\nstore_admin_token = s3cr3t\n");
    let message = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(message.contains("line 2") && !message.contains("s3cr3t"), "{message}");
}
