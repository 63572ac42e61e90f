//! Readers that continue a cut stream, and input that is repeated.

use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use http::Request;
use sandplane_guest_agent::{
    Acknowledger, CommandEvents, DATA_LOSS_CODE, INPUT_OFFSET_HEADER, READER_ID_HEADER,
};
use serde_json::{Value, json};
use tokio::time::timeout;
use tower::ServiceExt;

use crate::fixture::{TestAgent, WAIT_TIMEOUT, encode_frames};
use crate::processes::create_input;

const LINE_COUNT: u32 = 1_000_000;

/// Starts a command with 7 MB of output. An earlier template's agent ignores the reader's id.
async fn start_reader(agent: &TestAgent, has_hold: bool) -> (CommandEvents, Option<Acknowledger>) {
    start_script_reader(agent, &format!("seq {LINE_COUNT}"), has_hold).await
}

pub(crate) async fn start_script_reader(
    agent: &TestAgent,
    script: &str,
    has_hold: bool,
) -> (CommandEvents, Option<Acknowledger>) {
    let mut request = Request::post("/process.Process/Start");
    let headers = request.headers_mut().unwrap();
    CommandEvents::add_request_headers(headers, 7);
    if !has_hold {
        headers.remove(READER_ID_HEADER);
    }
    let message = json!({ "process": { "cmd": "/bin/sh", "args": ["-c", script] } });
    let (mut head, body) =
        agent.open_response(request, encode_frames(&[message])).await.into_parts();
    CommandEvents::new(&mut head.headers, body)
}

fn spawn_acknowledger(agent: &Arc<TestAgent>, acknowledger: Option<Acknowledger>) {
    let agent = agent.clone();
    tokio::spawn(acknowledger.unwrap().send_acknowledgements(move |request| {
        let response = agent.router.clone().oneshot(request);
        async { response.await.unwrap().status().is_success() }
    }));
}

/// Replaces the connection by one that has ended.
fn cut_stream(events: &mut CommandEvents, response_head: &http::response::Parts) {
    assert!(events.continue_with(http::Response::from_parts(response_head.clone(), ().into())));
}

async fn open_continuation(agent: &TestAgent, events: &CommandEvents) -> axum::response::Response {
    agent.router.clone().oneshot(events.create_continuation_request().unwrap()).await.unwrap()
}

fn decode_stdout(message: &Value) -> String {
    let text = message["event"]["data"]["stdout"].as_str().unwrap_or_default();
    String::from_utf8(BASE64_STANDARD.decode(text).unwrap()).unwrap()
}

#[tokio::test]
async fn cut_stream_continues_with_the_output_that_was_in_transit() {
    let agent = Arc::new(TestAgent::new());
    let (mut events, acknowledger) = start_reader(&agent, true).await;
    spawn_acknowledger(&agent, acknowledger);
    let (mut stdout, mut cut_count) = (String::new(), 0);
    loop {
        let message = timeout(WAIT_TIMEOUT, events.read_message()).await.unwrap().unwrap();
        stdout += &decode_stdout(&message);
        if message.get("event").is_none() {
            assert_eq!(message, json!({}));
            break;
        }
        if stdout.len() >> 20 > cut_count {
            cut_count += 1;
            // A proxy takes all that the agent will send, and loses it.
            let (head, body) = open_continuation(&agent, &events).await.into_parts();
            cut_stream(&mut events, &head);
            timeout(Duration::from_millis(300), axum::body::to_bytes(body, usize::MAX)).await.ok();
            assert!(events.continue_with(open_continuation(&agent, &events).await));
        }
    }
    assert_eq!(cut_count, 6);
    assert!(stdout.lines().map(|line| line.parse::<u32>().unwrap()).eq(1..=LINE_COUNT));
}

#[tokio::test]
async fn continuation_that_lacks_output_ends_with_an_error() {
    for has_hold in [false, true] {
        let agent = TestAgent::new();
        let (mut events, acknowledger) = start_reader(&agent, has_hold).await;
        assert_eq!(acknowledger.is_some(), has_hold);
        events.read_message().await.unwrap();
        let (head, _) = open_continuation(&agent, &events).await.into_parts();
        cut_stream(&mut events, &head);
        agent.send_request(Request::post("/readers/7/acknowledge"), "").await;
        agent.wait_until_idle().await;
        assert!(events.continue_with(open_continuation(&agent, &events).await));
        assert_eq!(events.read_message().await.unwrap()["error"]["code"], DATA_LOSS_CODE);
    }
}

#[tokio::test]
async fn agent_fails_a_continuation_with_a_gap_if_its_client_has_no_reader_id() {
    let agent = TestAgent::new();
    let (mut events, _) = start_reader(&agent, false).await;
    events.read_message().await.unwrap();
    let (head, body) = events.create_continuation_request().unwrap().into_parts();
    drop(events);
    agent.wait_until_idle().await;
    let mut request = Request::post(head.uri);
    *request.headers_mut().unwrap() = head.headers;
    let body = axum::body::to_bytes(body, usize::MAX).await.unwrap().into();
    let output = agent.open_stream(request, body).await.read_to_end().await;
    assert_eq!((output.stdout.len(), &output.error["code"]), (0, &json!(DATA_LOSS_CODE)));
}

#[tokio::test]
async fn ended_command_is_kept_while_it_has_a_hold_and_its_removal_is_data_loss() {
    const SCRIPT: &str = "head -c 1000000 /dev/zero";
    for has_hold in [true, false] {
        let agent = TestAgent::new();
        let (mut events, _acknowledger) = start_script_reader(&agent, SCRIPT, true).await;
        events.read_message().await.unwrap();
        // A proxy takes all output and the exit code, and loses them.
        let (head, body) = open_continuation(&agent, &events).await.into_parts();
        cut_stream(&mut events, &head);
        axum::body::to_bytes(body, usize::MAX).await.unwrap();
        for _ in 0..20 {
            drop(agent.start_script(SCRIPT, json!({})).await);
        }
        agent.wait_until_idle().await;
        if !has_hold {
            agent.send_request(Request::post("/readers/7/acknowledge"), "").await;
        }
        assert!(events.continue_with(open_continuation(&agent, &events).await));
        let (mut byte_count, mut message) = (0, events.read_message().await.unwrap());
        while message.get("event").is_some() {
            byte_count += decode_stdout(&message).len();
            message = events.read_message().await.unwrap();
        }
        let expected = if has_hold { (1_000_000, None) } else { (0, Some(DATA_LOSS_CODE)) };
        assert_eq!((byte_count, message["error"]["code"].as_str()), expected);
    }
}

#[tokio::test]
async fn reader_repeats_the_release_of_an_ended_command() {
    let agent = TestAgent::new();
    let (mut events, acknowledger) = start_script_reader(&agent, "true", true).await;
    while events.read_message().await.unwrap().get("event").is_some() {}
    drop(events);
    let paths = parking_lot::Mutex::new(Vec::new());
    let fail_once = |request: Request<_>| {
        paths.lock().push(request.uri().to_string());
        std::future::ready(paths.lock().len() > 1)
    };
    acknowledger.unwrap().send_acknowledgements(fail_once).await;
    assert_eq!(paths.into_inner(), ["/readers/7/acknowledge"; 2]);
}

#[tokio::test]
async fn reader_that_is_blocked_renews_its_hold_and_releases_it_when_it_leaves() {
    let agent = TestAgent::new();
    let (mut events, acknowledger) = start_reader(&agent, true).await;
    events.read_message().await.unwrap();
    let (sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(
        acknowledger
            .unwrap()
            .send_acknowledgements(move |request| std::future::ready(sender.send(request).is_ok())),
    );
    let (head, _) = open_continuation(&agent, &events).await.into_parts();
    cut_stream(&mut events, &head);
    let request = timeout(WAIT_TIMEOUT, requests.recv()).await.unwrap().unwrap();
    assert_eq!(request.uri(), "/readers/7/acknowledge?offset=0");
    assert!(events.continue_with(open_continuation(&agent, &events).await));
    assert!(decode_stdout(&events.read_message().await.unwrap()).starts_with("1\n"));
    drop(events);
    assert_eq!(requests.recv().await.unwrap().uri(), "/readers/7/acknowledge");
}

#[tokio::test]
async fn command_continues_if_no_acknowledgement_arrives() {
    let agent = TestAgent::new();
    let (mut events, _acknowledger) = start_reader(&agent, true).await;
    let mut stdout = String::new();
    while let message = timeout(WAIT_TIMEOUT, events.read_message()).await.unwrap().unwrap()
        && message.get("event").is_some()
    {
        stdout += &decode_stdout(&message);
    }
    assert_eq!(stdout.lines().count(), LINE_COUNT as usize);
}

#[tokio::test]
async fn repeated_input_is_written_once() {
    let agent = TestAgent::new();
    let script = "until [ -e start ]; do sleep 0.05; done; cat";
    let mut events = agent.start_script(script, json!({})).await;
    let process = events.read_selector().await;
    let text = String::from_iter((0..50_000).map(|number| format!("{number}\n")));
    let send_input = async |offset: usize, text: &str| {
        let request =
            Request::post("/process.Process/SendInput").header(INPUT_OFFSET_HEADER, offset);
        agent.send_request(request, create_input(&process, text).to_string()).await.0
    };
    assert!(timeout(Duration::from_millis(300), send_input(0, &text)).await.is_err());
    std::fs::write(agent.home.join("start"), "").unwrap();
    for _ in 0..2 {
        assert_eq!(send_input(0, &text).await, 200);
    }
    assert_eq!(send_input(text.len() + 1, "gap").await, 400);
    assert_eq!(send_input(text.len(), "end").await, 200);
    agent.call_method("process.Process/CloseStdin", json!({ "process": process })).await;
    assert!(events.read_to_end().await.stdout == text + "end");
}
