//! Output and exit codes that no client has received.

use serde_json::{Value, json};

use crate::fixture::{TestAgent, encode_frames};
use crate::processes::create_input;

#[tokio::test]
async fn broken_stream_is_repeated_and_a_confirmed_one_is_continued() {
    let agent = TestAgent::new();
    let mut events = agent.start_script("echo one; read line; echo two; exit 3", json!({})).await;
    let process = events.read_selector().await;
    events.read_until(|output| output.stdout == "one\n").await;
    drop(events);

    let mut events = agent.connect_process(&process).await;
    events.read_until(|output| output.stdout == "one\n").await;
    agent.confirm_stream(events).await;

    agent.call_method("process.Process/SendInput", create_input(&process, "\n")).await;
    agent.wait_until_idle().await;
    let output = agent.connect_process(&process).await.read_to_end().await;
    assert_eq!((output.stdout.as_str(), &output.end["exitCode"]), ("two\n", &json!(3)));
}

#[tokio::test]
async fn output_beyond_the_bound_is_reported_as_a_gap() {
    let agent = TestAgent::new();
    let process = agent.start_script("seq 500000", json!({})).await.read_selector().await;
    agent.wait_until_idle().await;
    let output = agent.connect_process(&process).await.read_to_end().await;
    assert!(output.stderr.contains("output was discarded"), "{}", output.stderr);
    assert!(output.end["error"].as_str().unwrap().contains("output was discarded"));
    assert!((1_000_000..1_100_000).contains(&output.stdout.len()), "{}", output.stdout.len());
    assert!(String::from_iter((1..=500_000).map(|it| format!("{it}\n"))).ends_with(&output.stdout));
}

#[tokio::test]
async fn exit_code_that_no_client_has_outlives_those_of_later_commands() {
    let agent = TestAgent::new();
    let unread = agent.start_script("exit 3", json!({})).await.read_selector().await;
    agent.wait_until_idle().await;
    for index in 0..256 {
        agent.start_script("true", json!({ "tag": index.to_string() })).await.read_to_end().await;
    }
    assert_eq!(agent.connect_process(&unread).await.read_to_end().await.end["exitCode"], 3);
    for (tag, expected) in [("0", json!("not_found")), ("1", Value::Null)] {
        let output = agent.connect_process(&json!({ "tag": tag })).await.read_to_end().await;
        assert_eq!(output.error["code"], expected);
    }
}

#[tokio::test]
async fn unread_stream_does_not_block_another() {
    let agent = TestAgent::new();
    let mut unread = agent.start_script("read line; seq 500000", json!({})).await;
    let process = unread.read_selector().await;
    let events = agent.connect_process(&process).await;
    agent.call_method("process.Process/SendInput", create_input(&process, "\n")).await;
    let output = events.read_to_end().await;
    assert!(output.stdout.lines().map(|line| line.parse::<u32>().unwrap()).eq(1..=500_000));
    let late_output = unread.read_to_end().await;
    assert_eq!(late_output.stderr, "");
    assert!(late_output.stdout == output.stdout, "{} bytes", late_output.stdout.len());
}

#[tokio::test]
async fn confirmation_covers_only_the_events_that_it_counts() {
    let agent = TestAgent::new();
    let script = "echo one; read line; echo two; read line";
    let mut events = agent.start_script(script, json!({})).await;
    let process = events.read_selector().await;
    events.read_until(|output| output.stdout == "one\n").await;
    agent.call_method("process.Process/SendInput", create_input(&process, "\n")).await;
    events.read_until(|output| output.stdout == "two\n").await;
    // The start event and the first line.
    let uri = format!("{}?event_count=2", events.get_confirmation_path().unwrap());
    assert_eq!(agent.send_request(http::Request::post(uri), "").await.0, 204);

    agent.call_method("process.Process/SendInput", create_input(&process, "\n")).await;
    assert_eq!(agent.connect_process(&process).await.read_to_end().await.stdout, "two\n");
}

/// The first stream's client, or an adapter on the way, can have vanished.
#[tokio::test]
async fn output_of_a_stream_that_is_still_open_is_repeated() {
    let agent = TestAgent::new();
    let mut open_events = agent.start_script("echo one; read line; echo two", json!({})).await;
    let process = open_events.read_selector().await;
    open_events.read_until(|output| output.stdout == "one\n").await;
    let events = agent.connect_process(&process).await;
    agent.call_method("process.Process/SendInput", create_input(&process, "\n")).await;
    assert_eq!(events.read_to_end().await.stdout, "one\ntwo\n");
}

#[tokio::test]
async fn confirmation_that_follows_the_next_connect_sets_its_start() {
    let agent = TestAgent::new();
    let script = "echo one; read line; echo two; read line";
    let mut closed_events = agent.start_script(script, json!({})).await;
    let process = closed_events.read_selector().await;
    closed_events.read_until(|output| output.stdout == "one\n").await;
    agent.call_method("process.Process/SendInput", create_input(&process, "\n")).await;
    closed_events.read_until(|output| output.stdout == "two\n").await;

    let events = agent.connect_process(&process).await;
    let uri = format!("{}?event_count=2", closed_events.get_confirmation_path().unwrap());
    assert_eq!(agent.send_request(http::Request::post(uri), "").await.0, 204);
    agent.call_method("process.Process/SendInput", create_input(&process, "\n")).await;
    assert_eq!(events.read_to_end().await.stdout, "two\n");
}

/// The adapter would also confirm a stream that a proxy has closed.
#[tokio::test]
async fn every_stream_of_a_command_without_input_has_all_output() {
    let agent = TestAgent::new();
    let script = "for i in $(seq 20000); do echo $i; [ $((i % 7)) != 0 ] || echo $i >&2; done";
    let mut events = agent.start_script(script, json!({ "stdin": false })).await;
    assert_eq!(events.get_confirmation_path(), None);
    let process = events.read_selector().await;
    let expected = events.read_to_end().await;
    assert_eq!((expected.stdout.lines().count(), expected.stderr.lines().count()), (20000, 2857));
    let events = agent.connect_process(&process).await;
    assert_eq!(events.get_confirmation_path(), None);
    let output = events.read_to_end().await;
    assert!((output.stdout, output.stderr) == (expected.stdout, expected.stderr));
}

#[tokio::test]
async fn replay_offset_repeats_confirmed_output() {
    const HEADER: &str = "sandplane-replay-offset";
    let agent = TestAgent::new();
    let script = "echo one; read line; echo two; read line; echo three";
    let process = agent.start_script(script, json!({})).await.read_selector().await;
    let mut offsets = Vec::new();
    for expected in ["one\n", "two\n"] {
        let mut events = agent.connect_process(&process).await;
        events.read_until(|output| output.stdout == expected).await;
        offsets.push(events.headers[HEADER].to_str().unwrap().to_owned());
        agent.confirm_stream(events).await;
        agent.call_method("process.Process/SendInput", create_input(&process, "\n")).await;
    }
    assert_eq!(offsets[0], "0");
    agent.wait_until_idle().await;
    let replay_output = async |offset: &str| {
        let request = http::Request::post("/process.Process/Connect").header(HEADER, offset);
        let frames = encode_frames(&[json!({ "process": process })]);
        agent.open_stream(request, frames).await.read_to_end().await
    };
    for (offset, expected) in [
        ("0", "one\ntwo\nthree\n"),
        ("1", "one\ntwo\nthree\n"),
        (&offsets[1], "two\nthree\n"),
        (&u64::MAX.to_string(), ""),
    ] {
        let output = replay_output(offset).await;
        assert_eq!((&*output.stdout, &output.end["exitCode"]), (expected, &json!(0)), "{offset}");
    }
    assert_eq!(replay_output("-1").await.error["code"], "invalid_argument");
}
