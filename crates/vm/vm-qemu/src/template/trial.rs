//! The commands that a template's guest runs before it is saved.

use std::io;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Buf, Bytes};
use http::{Request, header};
use http_body_util::{BodyExt, Full, Limited};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};

use crate::channel::Channel;

const MAX_RESPONSE_BYTES: usize = 16 << 20;
const MAX_SHOWN_BYTES: usize = 2000;
/// Takes the start command, the ready command and the timeout in seconds. A start command may exit with 0,
/// as one does that starts a daemon.
const START_SCRIPT: &str = r#"
log=/tmp/start-command.log
fail() {
  printf '%s\nstart command: %s\nready command: %s\n' \
    "$1" "$(tail -c 1200 "$log")" "$(tail -c 500 <<<"$output")" >&2
  exit 1
}
setsid /bin/bash -l -c "$1" >"$log" 2>&1 </dev/null &
pid=$!
until [[ $is_ready ]]; do
  output=$(timeout "$3" /bin/bash -l -c "$2" 2>&1 </dev/null) && is_ready=1
  if [[ $pid ]] && ! kill -0 "$pid" 2>/dev/null; then
    wait "$pid" || fail "the start command exited with $?"
    pid=
  fi
  [[ $is_ready ]] || ((SECONDS < $3)) || fail "the ready command has not succeeded within $3 s"
  [[ $is_ready ]] || sleep 0.5
done
"#;

/// A process that runs in every session of a template.
#[derive(Clone, Debug)]
pub struct StartCommand {
    /// A shell command, which runs in the background.
    pub command: String,
    /// A shell command, which is repeated until it succeeds.
    pub ready_command: String,
    /// Limit on those repeats.
    pub ready_timeout: Duration,
}

/// The guest agent has answered, and a command has not succeeded.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum TrialError {
    #[error(
        "cannot run `/bin/bash -l -c true` in the guest: {0}. It needs /bin/bash and an account \
         `user`. An archive of --rootfs must hold the files themselves, as that of `docker export` \
         does; pass that of `docker save` as --image"
    )]
    Shell(String),
    #[error("the guest has not become ready: {0}")]
    NotReady(String),
}

/// Has the guest agent run an empty command, as E2B's SDKs start one. The error contains a [`TrialError`]
/// if that fails.
pub(super) async fn run_trial_command(channel: &Channel) -> io::Result<()> {
    run_shell(channel, &["-l", "-c", "true"], TrialError::Shell).await
}

/// Returns once the ready command of `start` has succeeded. The error contains a [`TrialError`] otherwise.
pub(super) async fn run_start_command(channel: &Channel, start: &StartCommand) -> io::Result<()> {
    let seconds = start.ready_timeout.as_secs().max(1).to_string();
    let arguments = ["-c", START_SCRIPT, "bash", &start.command, &start.ready_command, &seconds];
    run_shell(channel, &arguments, TrialError::NotReady).await
}

async fn run_shell(
    channel: &Channel,
    arguments: &[&str],
    create_error: fn(String) -> TrialError,
) -> io::Result<()> {
    let message = json!({ "process": { "cmd": "/bin/bash", "args": arguments } }).to_string();
    let request = Request::post("/process.Process/Start")
        .header(header::HOST, "guest")
        .header(header::CONNECTION, "close")
        .header(header::CONTENT_TYPE, "application/connect+json")
        .body(Full::<Bytes>::from(encode_frame(&message)))
        .map_err(io::Error::other)?;
    let stream = TokioIo::new(channel.opener.open_stream().await?);
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(stream).await.map_err(io::Error::other)?;
    let read_body = async move {
        let response = sender.send_request(request).await?;
        Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await
    };
    let body = tokio::join!(read_body, connection).0.map_err(io::Error::other)?;
    check_events(&body.to_bytes()).map_err(create_error).map_err(io::Error::other)
}

fn encode_frame(message: &str) -> Vec<u8> {
    [&[0], &(message.len() as u32).to_be_bytes()[..], message.as_bytes()].concat()
}

fn take_message(frames: &mut &[u8]) -> Option<Value> {
    let (_flags, length) = (frames.try_get_u8().ok()?, frames.try_get_u32().ok()?);
    serde_json::from_slice(frames.split_off(..length as usize)?).ok()
}

/// Checks that the Connect stream `frames` reports the exit code 0. The error has the end of standard error.
fn check_events(mut frames: &[u8]) -> Result<(), String> {
    let mut stderr = Vec::new();
    while let Some(message) = take_message(&mut frames) {
        let data = message["event"]["data"]["stderr"].as_str().unwrap_or_default();
        stderr.extend(BASE64_STANDARD.decode(data).unwrap_or_default());
        let end = &message["event"]["end"];
        if end["exitCode"] == 0 {
            return Ok(());
        }
        if let Some(cause) = end["status"].as_str().or(message["error"]["message"].as_str()) {
            let tail =
                String::from_utf8_lossy(&stderr[stderr.len().saturating_sub(MAX_SHOWN_BYTES)..]);
            return Err(format!("{cause}\n{tail}").trim_end().to_owned());
        }
    }
    Err("the agent reported no exit status".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_complete_report_of_exit_code_0_is_a_success() {
        let encode_events =
            |last| [r#"{"event":{"start":{"pid":7}}}"#, last].map(encode_frame).concat();
        let success =
            encode_events(r#"{"event":{"end":{"exitCode":0,"status":"exit status: 0"}}}"#);
        assert_eq!(check_events(&success), Ok(()));
        assert!((0..success.len()).all(|length| check_events(&success[..length]).is_err()));
        for (event, cause) in [
            (
                r#"{"event":{"end":{"exitCode":127,"status":"exit status: 127"}}}"#,
                "exit status: 127",
            ),
            (r#"{"error":{"code":"not_found","message":"no account"}}"#, "no account"),
        ] {
            assert_eq!(check_events(&encode_events(event)), Err(cause.into()));
        }
    }
}
