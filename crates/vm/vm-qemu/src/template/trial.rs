//! The command that shows that a template's guest is usable.

use std::io;

use bytes::{Buf, Bytes};
use http::{Request, header};
use http_body_util::{BodyExt, Full, Limited};
use hyper_util::rt::TokioIo;
use serde_json::Value;

use crate::channel::Channel;

/// How E2B's SDKs start a command.
const START_MESSAGE: &str = r#"{"process":{"cmd":"/bin/bash","args":["-l","-c","true"]}}"#;
const MAX_RESPONSE_BYTES: usize = 16 << 20;

/// The guest agent has answered, and the command has not succeeded.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "cannot run `/bin/bash -l -c true` in the guest: {0}. --rootfs needs /bin/bash and an account \
     `user`; an archive must hold the files themselves, as that of `docker export` does, and not \
     layers, as that of `docker save` does"
)]
pub(super) struct TrialError(String);

/// Has the guest agent run an empty command. The error contains a [`TrialError`] if that fails.
pub(super) async fn run_trial_command(channel: &Channel) -> io::Result<()> {
    let request = Request::post("/process.Process/Start")
        .header(header::HOST, "guest")
        .header(header::CONNECTION, "close")
        .header(header::CONTENT_TYPE, "application/connect+json")
        .body(Full::<Bytes>::from(encode_frame(START_MESSAGE)))
        .map_err(io::Error::other)?;
    let stream = TokioIo::new(channel.opener.open_stream().await?);
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(stream).await.map_err(io::Error::other)?;
    let read_body = async move {
        let response = sender.send_request(request).await?;
        Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await
    };
    let body = tokio::join!(read_body, connection).0.map_err(io::Error::other)?;
    check_events(&body.to_bytes()).map_err(io::Error::other)
}

fn encode_frame(message: &str) -> Vec<u8> {
    [&[0], &(message.len() as u32).to_be_bytes()[..], message.as_bytes()].concat()
}

fn take_message(frames: &mut &[u8]) -> Option<Value> {
    let (_flags, length) = (frames.try_get_u8().ok()?, frames.try_get_u32().ok()?);
    serde_json::from_slice(frames.split_off(..length as usize)?).ok()
}

/// Checks that the Connect stream `frames` reports the exit code 0.
fn check_events(mut frames: &[u8]) -> Result<(), TrialError> {
    while let Some(message) = take_message(&mut frames) {
        let end = &message["event"]["end"];
        if end["exitCode"] == 0 {
            return Ok(());
        }
        if let Some(cause) = end["status"].as_str().or(message["error"]["message"].as_str()) {
            return Err(TrialError(cause.into()));
        }
    }
    Err(TrialError("the agent reported no exit status".into()))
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
            assert_eq!(check_events(&encode_events(event)), Err(TrialError(cause.into())));
        }
    }
}
