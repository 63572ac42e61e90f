//! A client of the QEMU Machine Protocol.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::UnixStream;

/// A call must not be cancelled, or the next one would read its reply.
pub(crate) struct QmpClient(BufReader<UnixStream>);

impl QmpClient {
    pub(crate) fn new(stream: UnixStream) -> Self {
        Self(BufReader::new(stream))
    }

    pub(crate) async fn execute(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        self.execute_with_descriptors(command, arguments, &[]).await
    }

    /// Gives QEMU a copy of `descriptor`, and returns the migration URI that names it.
    pub(crate) async fn send_migration_socket(
        &mut self,
        descriptor: BorrowedFd<'_>,
    ) -> io::Result<&'static str> {
        self.execute_with_descriptors("getfd", json!({ "fdname": "state" }), &[descriptor]).await?;
        Ok("fd:state")
    }

    async fn execute_with_descriptors(
        &mut self,
        command: &str,
        arguments: Value,
        descriptors: &[BorrowedFd<'_>],
    ) -> io::Result<Value> {
        let request = json!({ "execute": command, "arguments": arguments }).to_string();
        let stream = self.0.get_ref();
        let send_request = || {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut ancillary = SendAncillaryBuffer::new(&mut space);
            assert!(
                ancillary.push(SendAncillaryMessage::ScmRights(descriptors)),
                "too many descriptors"
            );
            Ok(sendmsg(
                stream,
                &[IoSlice::new(request.as_bytes())],
                &mut ancillary,
                SendFlags::NOSIGNAL,
            )?)
        };
        let sent_bytes = stream.async_io(Interest::WRITABLE, send_request).await?;
        self.0.write_all(&request.as_bytes()[sent_bytes..]).await?;
        // The greeting and events are skipped.
        loop {
            let mut line = String::new();
            if self.0.read_line(&mut line).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let mut message: Value = serde_json::from_str(&line)?;
            if let Some(result) = message.get_mut("return") {
                return Ok(result.take());
            }
            if let Some(error) = message.get("error") {
                return Err(io::Error::other(format!("{command} failed: {}", error["desc"])));
            }
        }
    }
}
