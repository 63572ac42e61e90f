//! Rebuilding, tagging and deleting a template.

use std::fs;

use crate::support::{TestCluster, wait_until};

#[tokio::test]
async fn sessions_and_snapshots_keep_their_build_until_it_is_collected() {
    let cluster = TestCluster::start_with(|options| {
        options.coordinator_settings.insert("sweep_interval".into(), "1s".into());
    })
    .await;
    let run = |arguments: &str| cluster.run_cli(arguments).expect_text();
    let build_template = |name: &str, contents: &str| {
        fs::write(cluster.get_directory().join("disk"), contents).unwrap();
        run(&format!("template build {name} --disk-image disk --memory 4KiB --disk 4KiB"));
    };
    let create_and_read = |id: &str, source: &str| {
        run(&format!("session create {id} {source}"));
        run(&format!("session read {id} --length 3"))
    };
    let wait_for_build_count = async |expected_count: usize| {
        wait_until("the unused builds are collected", async || {
            cluster.list_objects("/templates/").await.len() == 2 * expected_count
        })
        .await;
    };
    build_template("base", "one");
    assert_eq!(create_and_read("first", "--template base"), "one");
    run("snapshot create first named");
    run("session delete first");
    build_template("base", "two");
    build_template("base:next", "new");
    assert_eq!(create_and_read("second", "--template base"), "two");
    run("session evict second --wait");
    build_template("base", "bad");
    assert!(run("template tag base:next default").contains("default,next"));
    assert_eq!(create_and_read("third", "--template base"), "new");
    wait_for_build_count(3).await;

    run("template delete base:next");
    cluster
        .run_cli("session create late --template base:next")
        .expect_failure(1, &["has no tag next"]);
    run("template delete base");
    cluster.run_cli("template delete base").expect_failure(1, &["template base does not exist"]);
    run("session delete third");
    wait_for_build_count(2).await;
    assert_eq!(cluster.run_cli("session get second --json").expect_json()["template"], "base");
    assert_eq!(run("session read second --length 3"), "two");
    assert_eq!(create_and_read("fourth", "--snapshot named"), "one");
    run("fleet verify");
    for arguments in ["snapshot delete named", "session delete second", "session delete fourth"] {
        run(arguments);
    }
    wait_for_build_count(0).await;
    assert_eq!(cluster.client.list_templates().await.unwrap(), []);
}
