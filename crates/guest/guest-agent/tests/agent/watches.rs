use std::fs;

use http::Request;
use serde_json::{Value, json};

use crate::fixture::{TestAgent, encode_frames};

async fn create_watcher(agent: &TestAgent, request: Value) -> Value {
    agent.call_method("filesystem.Filesystem/CreateWatcher", request).await
}

async fn poll_watcher(agent: &TestAgent, watcher: &Value) -> Value {
    agent.call_method("filesystem.Filesystem/GetWatcherEvents", watcher.clone()).await
}

async fn list_events(agent: &TestAgent, watcher: &Value) -> Vec<String> {
    let format_event = |event: &Value| {
        let [event_type, name] = ["type", "name"].map(|key| event[key].as_str().unwrap());
        format!("{} {name}", event_type.trim_start_matches("EVENT_TYPE_"))
    };
    poll_watcher(agent, watcher).await["events"]
        .as_array()
        .unwrap()
        .iter()
        .map(format_event)
        .collect()
}

#[tokio::test]
async fn upload_has_events_only_for_its_final_name() {
    let agent = TestAgent::new();
    let watcher = create_watcher(&agent, json!({ "path": "." })).await;
    for expected in
        [&["CREATE file", "CHMOD file", "WRITE file"][..], &["CHMOD file", "WRITE file"]]
    {
        agent.send_request(Request::post("/files?path=file"), "text").await;
        assert_eq!(list_events(&agent, &watcher).await, expected);
    }
    agent.call_method("filesystem.Filesystem/RemoveWatcher", watcher.clone()).await;
    assert_eq!(poll_watcher(&agent, &watcher).await["code"], "not_found");
}

#[tokio::test]
async fn recursive_watch_follows_new_and_moved_directories() {
    let agent = TestAgent::new();
    let watcher = create_watcher(&agent, json!({ "path": ".", "recursive": true })).await;
    // The agent shares this thread, so it finds the file only by its scan.
    fs::create_dir_all(agent.home.join("a/b")).unwrap();
    fs::write(agent.home.join("a/b/file"), "text").unwrap();
    let expected = ["CREATE a", "CREATE a/b", "CREATE a/b/file", "WRITE a/b/file"];
    assert_eq!(list_events(&agent, &watcher).await, expected);
    fs::rename(agent.home.join("a"), agent.home.join("c")).unwrap();
    assert_eq!(list_events(&agent, &watcher).await[..2], ["RENAME a", "CREATE c"]);
    fs::remove_file(agent.home.join("c/b/file")).unwrap();
    fs::rename(agent.home.join("c"), agent.root.path().join("outside")).unwrap();
    fs::write(agent.root.path().join("outside/b/file"), "text").unwrap();
    assert_eq!(list_events(&agent, &watcher).await, ["REMOVE c/b/file", "RENAME c"]);
}

#[tokio::test]
async fn watch_that_misses_events_fails() {
    let agent = TestAgent::new();
    let watcher = create_watcher(&agent, json!({ "path": "." })).await;
    (0..6000).for_each(|index| {
        fs::write(agent.home.join(index.to_string()), "text").unwrap();
        fs::remove_file(agent.home.join(index.to_string())).unwrap();
    });
    assert_eq!(list_events(&agent, &watcher).await[..3], ["CREATE 0", "WRITE 0", "REMOVE 0"]);
    assert_eq!(poll_watcher(&agent, &watcher).await["code"], "failed_precondition");
}

#[tokio::test]
async fn stream_has_entries_and_ends_with_its_directory() {
    let agent = TestAgent::new();
    let frames = encode_frames(&[json!({ "path": ".", "includeEntry": true })]);
    let mut events =
        agent.open_stream(Request::post("/filesystem.Filesystem/WatchDir"), frames).await;
    assert_eq!(events.read_frame().await.1, json!({ "start": {} }));
    fs::create_dir(agent.home.join("a")).unwrap();
    assert_eq!(events.read_frame().await.1["filesystem"]["entry"]["type"], "FILE_TYPE_DIRECTORY");
    fs::remove_dir_all(&agent.home).unwrap();
    assert_eq!(events.read_frame().await.1["filesystem"]["type"], "EVENT_TYPE_REMOVE");
    assert_eq!(events.read_frame().await.1["error"]["code"], "failed_precondition");
}
