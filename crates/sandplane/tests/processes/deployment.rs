//! The example files in `deploy/` match the binary.

use std::fs;
use std::path::{Path, PathBuf};

use sandplane_local_cluster::read_secret_file;

use crate::support::{TestCluster, create_command, run_command, send_request};

fn get_example_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(name)
}

#[test]
fn example_configurations_hold_only_valid_settings() {
    let directory = tempfile::tempdir().unwrap();
    for node in ["coordinator", "host"] {
        let example = fs::read_to_string(get_example_path(&format!("{node}.toml"))).unwrap();
        let settings = example.replace("/etc/sandplane", "missing");
        fs::write(directory.path().join("node.toml"), settings).unwrap();
        // An invalid setting gives exit code 2. The missing secrets end the node before it binds.
        run_command(create_command(&format!("{node} --config node.toml")).current_dir(&directory))
            .expect_failure(1, &["missing/"]);
    }
}

#[tokio::test]
async fn alert_rules_use_only_metrics_that_nodes_serve() {
    let cluster = TestCluster::start_with(|options| options.host_count = 1).await;
    let token = read_secret_file(&cluster.get_directory().join("secrets/metrics-token")).unwrap();
    let mut metrics = String::new();
    for id in ["1", "host-1"] {
        let url = cluster.get_node(id).unwrap().url;
        let response = send_request(&url, "GET /metrics", Some(&token), "").await;
        metrics += std::str::from_utf8(response.body()).unwrap();
    }
    let served_names: Vec<_> =
        metrics.lines().filter_map(|it| it.split([' ', '{']).next()).collect();
    let rules = fs::read_to_string(get_example_path("alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    let used_names: Vec<_> = words.filter(|word| word.starts_with("sandplane_")).collect();
    assert!(!used_names.is_empty());
    for name in used_names {
        assert!(served_names.contains(&name), "no node serves {name}");
    }
}
