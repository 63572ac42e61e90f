use axum::body::Body;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::SinkExt;
use http::Request;
use serde_json::{Value, json};

use crate::fixture::{TestAgent, WAIT_TIMEOUT, encode_frames, wait_until};

pub(crate) fn create_input(process: &Value, text: &str) -> Value {
    json!({ "process": process, "input": { "stdin": BASE64_STANDARD.encode(text) } })
}

#[tokio::test]
async fn command_gets_its_environment_and_reports_both_outputs_and_its_exit_code() {
    let agent = TestAgent::new();
    let init = json!({ "envVars": { "A": "sandbox", "B": "sandbox" } });
    agent.send_request(Request::post("/init"), init.to_string()).await;
    let options = json!({ "process": { "envs": { "B": "command" } }, "stdin": false });
    let script = "cat; echo $A $B $USER; pwd >&2; exit 3";
    let output = agent.start_script(script, options).await.read_to_end().await;
    assert_eq!(output.stdout, "sandbox command user\n");
    assert_eq!(output.stderr, format!("{}\n", agent.home.display()));
    assert_eq!((&output.end["exitCode"], &output.error), (&json!(3), &Value::Null));
}

#[tokio::test]
async fn output_larger_than_the_queue_arrives_complete_and_in_order() {
    let output = TestAgent::new().start_script("seq 500000", json!({})).await.read_to_end().await;
    assert!(output.stdout.lines().map(|line| line.parse::<u32>().unwrap()).eq(1..=500_000));
}

#[tokio::test]
async fn command_outlives_its_connection_and_accepts_input_from_later_ones() {
    let agent = TestAgent::new();
    let process = agent.start_script("cat", json!({ "tag": "echo" })).await.read_selector().await;
    let list = agent.call_method("process.Process/List", json!({})).await;
    assert_eq!(list["processes"][0]["pid"], process["pid"]);

    let connect = encode_frames(&[json!({ "process": { "tag": "echo" } })]);
    let events = agent.open_stream(Request::post("/process.Process/Connect"), connect).await;
    agent.call_method("process.Process/SendInput", create_input(&process, "one ")).await;
    let frames = [
        json!({ "start": { "process": process } }),
        json!({ "data": create_input(&process, "two") }),
    ];
    let request = Request::post("/process.Process/StreamInput");
    assert_eq!(
        agent.open_stream(request, encode_frames(&frames)).await.read_to_end().await.error,
        Value::Null
    );
    agent.call_method("process.Process/CloseStdin", json!({ "process": process })).await;
    assert_eq!(events.read_to_end().await.stdout, "one two");
    let late_input =
        agent.call_method("process.Process/SendInput", create_input(&process, "")).await;
    assert_eq!(late_input["code"], "not_found");
}

#[tokio::test]
async fn signal_reaches_the_children_of_the_shell() {
    let agent = TestAgent::new();
    // The stream ends only when the subshell's `sleep` has closed stdout.
    let mut events = agent.start_script("(echo ready; exec sleep 100000); true", json!({})).await;
    let process = events.read_selector().await;
    events.read_until(|output| output.stdout == "ready\n").await;
    let request = json!({ "process": process, "signal": "SIGNAL_SIGTERM" });
    assert_eq!(agent.call_method("process.Process/SendSignal", request).await, json!({}));
    let end = events.read_to_end().await.end;
    assert_eq!((&end["exitCode"], &end["exited"]), (&json!(-1), &json!(false)));
}

#[tokio::test]
async fn kill_ends_every_process_group_of_a_command_and_awaits_no_daemon() {
    let agent = TestAgent::new();
    let script = "exec 3<&0; setsid cat <&3 & timeout 1000 sh -c 'echo $$; exec sleep 1000' | cat";
    let mut events = agent.start_script(script, json!({})).await;
    let process = events.read_selector().await;
    let worker = events.read_until(|output| output.stdout.ends_with('\n')).await.stdout;
    let request = json!({ "process": process, "signal": "SIGNAL_SIGKILL" });
    assert_eq!(agent.call_method("process.Process/SendSignal", request).await, json!({}));
    assert_eq!(events.read_to_end().await.end["exitCode"], -1);
    // A zombie has no command line.
    let path = format!("/proc/{}/cmdline", worker.trim());
    wait_until(async || std::fs::read(&path).unwrap_or_default().is_empty()).await;
}

#[tokio::test]
async fn terminal_and_its_blocked_input_end_with_its_shell() {
    let agent = TestAgent::new();
    // The job holds the terminal until the test's directory is removed.
    let script = "trap '' HUP; (while [ -d $HOME ]; do sleep 0.1; done) & \
                  stty raw -echo; echo ready; head -c 1 >/dev/null; printf last; exit 4";
    let mut events = agent.start_script(script, json!({ "pty": {} })).await;
    let process = events.read_selector().await;
    events.read_until(|output| output.stdout == "ready\n").await;
    let input = create_input(&process, &"y".repeat(1 << 20));
    let write = agent.call_method("process.Process/SendInput", input);
    let error = tokio::time::timeout(WAIT_TIMEOUT, write).await.unwrap();
    assert_eq!(error["code"], "failed_precondition");
    let output = events.read_to_end().await;
    assert_eq!((output.stdout.as_str(), &output.end["exitCode"]), ("last", &json!(4)));
}

#[tokio::test]
async fn refused_input_stream_is_read_to_its_end() {
    let agent = TestAgent::new();
    let (mut sender, receiver) = futures::channel::mpsc::channel(0);
    let send_frames = async move {
        for _ in 0..5 {
            let frame = encode_frames(&[json!({ "start": { "process": { "tag": "absent" } } })]);
            sender.send(std::io::Result::Ok(frame)).await.expect("the agent reads the whole body");
        }
    };
    let request = Request::post("/process.Process/StreamInput");
    let exchange = agent.send_request(request, Body::from_stream(receiver));
    let ((_, body), ()) = futures::join!(exchange, send_frames);
    assert!(String::from_utf8_lossy(&body).contains("not_found"), "{body:?}");
}

#[tokio::test]
async fn requested_path_survives_a_profile_that_replaces_it() {
    let mut agent = TestAgent::new();
    std::fs::create_dir(agent.root.path().join("etc/profile.d")).unwrap();
    agent.replace_router();
    let script =
        "PATH=/replaced; for script in ../etc/profile.d/*.sh; do . $script; done; echo $PATH";
    for (envs, expected) in [(json!({ "PATH": "/a b" }), "/a b\n"), (json!({}), "/replaced\n")] {
        let events = agent.start_script(script, json!({ "process": { "envs": envs } })).await;
        assert_eq!(events.read_to_end().await.stdout, expected);
    }
}

#[tokio::test]
async fn variable_that_would_fail_every_command_is_refused() {
    let agent = TestAgent::new();
    for (length, expected_status) in [((128 << 10) - 2, 400), ((128 << 10) - 3, 204)] {
        let init = json!({ "envVars": { "A": "x".repeat(length) } }).to_string();
        assert_eq!(agent.send_request(Request::post("/init"), init).await.0, expected_status);
        assert_eq!(
            agent.start_script("true", json!({})).await.read_to_end().await.end["exitCode"],
            0
        );
    }
}

#[tokio::test]
async fn timeout_ends_the_command() {
    let agent = TestAgent::new();
    let request = Request::post("/process.Process/Start").header("connect-timeout-ms", "10");
    let frames = encode_frames(&[json!({ "process": { "cmd": "sleep", "args": ["100000"] } })]);
    let output = agent.open_stream(request, frames).await.read_to_end().await;
    assert_eq!(output.error["code"], "deadline_exceeded");
    assert_eq!(agent.call_method("process.Process/List", json!({})).await["processes"], json!([]));
}

#[tokio::test]
async fn terminal_is_resized() {
    let agent = TestAgent::new();
    let options = json!({ "pty": { "size": { "cols": 80, "rows": 24 } } });
    let mut events = agent.start_script("stty size; read line; stty size", options).await;
    let process = events.read_selector().await;
    assert_eq!(events.read_until(|output| output.stdout.ends_with('\n')).await.stdout, "24 80\r\n");
    let update = json!({ "process": process, "pty": { "size": { "cols": 100, "rows": 50 } } });
    agent.call_method("process.Process/Update", update).await;
    agent.call_method("process.Process/SendInput", create_input(&process, "\n")).await;
    assert_eq!(events.read_to_end().await.stdout.trim(), "50 100");
}

#[tokio::test]
async fn invalid_requests_get_errors_that_name_the_cause() {
    let agent = TestAgent::new();
    let encode = |process| encode_frames(&[json!({ "process": process })]);
    for (user, body, expected) in [
        ("user:", encode(json!({ "cmd": "/missing" })), "cannot start /missing"),
        ("user:", encode(json!({ "cmd": "true", "cwd": "/missing" })), "cwd /missing"),
        ("user:", encode(json!({ "cmd": "true", "envs": { "A=B": "" } })), "variable \"A=B\""),
        ("nobody:", encode(json!({ "cmd": "true" })), "user \"nobody\" does not exist"),
        ("user:", vec![], "has no message"),
        ("user:", vec![0, 0, 0, 0, 9, b'{'], "ends inside a frame"),
        ("user:", vec![0, 255, 255, 255, 255], "length 4294967295"),
    ] {
        let authorization = format!("Basic {}", BASE64_STANDARD.encode(user));
        let request = Request::post("/process.Process/Start")
            .header("x-forwarded-authorization", authorization);
        let error = agent.open_stream(request, body).await.read_to_end().await.error;
        assert!(error["message"].as_str().unwrap().contains(expected), "{error}");
    }
    let request = Request::post("/filesystem.Filesystem/Unknown")
        .header("content-type", "application/connect+json");
    let error = agent.open_stream(request, vec![]).await.read_to_end().await.error;
    assert!(error["message"].as_str().unwrap().contains("does not support"), "{error}");
    let unsupported = agent.call_method("filesystem.Filesystem/Unknown", json!({})).await;
    assert_eq!(unsupported["code"], "unimplemented");
}
