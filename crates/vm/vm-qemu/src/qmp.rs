//! A client of the QEMU Machine Protocol.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

/// What QEMU's events have reported.
#[derive(Clone, Copy, Default)]
pub(crate) struct Events {
    /// The guest has rebooted, powered off or panicked. The exit status cannot show this, because
    /// it is also 0 after SIGTERM, SIGINT and SIGHUP.
    pub(crate) has_guest_shut_down: bool,
    /// Rises when the guest resets its ports to suspend, which drops the bytes in their rings.
    pub(crate) port_reset_count: u64,
    /// The guest has suspended to RAM, and has not been woken since.
    pub(crate) is_suspended: bool,
    port_state: Option<PortState>,
}

/// The last event of the data port.
#[derive(Clone, Copy, Debug)]
enum PortState {
    Open,
    Closed,
    /// Closed by a wakeup from a suspension to RAM.
    Woken,
}

impl Events {
    /// Of the changes of a port in one second, QEMU reports the first at once and the last late. An
    /// `Open` that follows an `Open` therefore hides a reset. A wakeup is always reported at once.
    fn record_port_state(&mut self, state: PortState) {
        use PortState::{Closed, Open, Woken};
        let is_reset = matches!(
            (self.port_state.replace(state), state),
            (_, Woken) | (Some(Open), Open) | (Some(Open | Closed), Closed)
        );
        self.port_reset_count += u64::from(is_reset);
        self.is_suspended &= !matches!(state, Woken);
    }
}

/// A call must not be cancelled, or the next one would read its reply.
pub(crate) struct QmpClient {
    /// Closed after the last event.
    pub(crate) events: watch::Receiver<Events>,
    socket: OwnedWriteHalf,
    replies: mpsc::Receiver<io::Result<Value>>,
    _reader: AbortOnDropHandle<()>,
}

impl QmpClient {
    pub(crate) fn new(stream: UnixStream) -> Self {
        let (reader, socket) = stream.into_split();
        let (reply_sender, replies) = mpsc::channel(1);
        let (event_sender, events) = watch::channel(Events::default());
        let task = tokio::spawn(async move {
            let Err(error) = read_messages(reader, &reply_sender, event_sender).await;
            reply_sender.send(Err(error)).await.ok();
        });
        Self { events, socket, replies, _reader: AbortOnDropHandle::new(task) }
    }

    /// Runs a command of the human monitor on CPU `cpu_index`, and returns its output.
    pub(crate) async fn execute_text(
        &mut self,
        command_line: &str,
        cpu_index: usize,
    ) -> io::Result<String> {
        let arguments = json!({ "command-line": command_line, "cpu-index": cpu_index });
        Ok(serde_json::from_value(self.execute("human-monitor-command", arguments).await?)?)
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
        let stream = self.socket.as_ref();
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
        self.socket.write_all(&request.as_bytes()[sent_bytes..]).await?;
        let mut reply = self.replies.recv().await.ok_or(io::ErrorKind::UnexpectedEof)??;
        match reply.get("error") {
            Some(error) => Err(io::Error::other(format!("{command} failed: {}", error["desc"]))),
            None => Ok(reply["return"].take()),
        }
    }
}

async fn read_messages(
    socket: OwnedReadHalf,
    replies: &mpsc::Sender<io::Result<Value>>,
    events: watch::Sender<Events>,
) -> io::Result<Infallible> {
    let mut lines = BufReader::new(socket).lines();
    loop {
        let line = lines.next_line().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        let message: Value = serde_json::from_str(&line)?;
        match (message["event"].as_str(), &message["data"]) {
            (Some("SHUTDOWN"), data) if data["guest"] == true => {
                events.send_modify(|it| it.has_guest_shut_down = true);
            }
            (Some("SUSPEND"), _) => events.send_modify(|events| events.is_suspended = true),
            (Some(name @ ("WAKEUP" | "VSERPORT_CHANGE")), data) => {
                let state = match name {
                    "WAKEUP" => PortState::Woken,
                    _ if data["open"] == true => PortState::Open,
                    _ => PortState::Closed,
                };
                events.send_modify(|it| it.record_port_state(state));
            }
            (None, _) if message.get("QMP").is_none() => drop(replies.send(Ok(message)).await),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::PortState::{Closed, Open, Woken};
    use super::*;

    #[test]
    fn port_reset_is_counted_whichever_events_qemu_omits() {
        for (states, expected_counts) in [
            ([Closed, Open, Closed, Open], [0, 0, 1, 1]),
            ([Open, Open, Closed, Closed], [0, 1, 2, 3]),
            ([Open, Woken, Closed, Open], [0, 1, 1, 1]),
            ([Open, Closed, Woken, Open], [0, 1, 2, 2]),
        ] {
            let mut events = Events::default();
            let counts = states.map(|state| {
                events.record_port_state(state);
                events.port_reset_count
            });
            assert_eq!(counts, expected_counts, "{states:?}");
        }
    }
}
